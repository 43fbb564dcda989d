# YA2: `keys destroy` shredded a second archive in the same file

**State:** fixed. **Found by:** a tester. **Test:** `TestAnArchiveOfTwoKeyFoldersIsNotTakenForOne`

**How it showed.** Two chains' backups were joined with `cat`, which got round [TO1](TO1-tar-of-two-chains.md)'s fix.

**Cause.** Reading stopped at the first archive's end.

**Fix.** A file with anything but zeros after that end is refused.

**Cost.** None.
