# TO1: `keys destroy` shredded another chain's keys in the same archive

**State:** fixed. **Found by:** a tester. **Test:** `TestAnArchiveOfTwoKeyFoldersIsNotTakenForOne`

**How it showed.** An operator put both chains' key folders in one tar. `keys destroy` for the beacon shredded it, and `keys restore` for the draws installed the beacon's keys.

**The cause.** The path before `keys/` was ignored, so a later entry replaced an earlier one unseen.

**The fix.** An archive of key folders that differ is refused, with the command that splits it. `keys destroy` also refuses one with a `secret.key` in a folder of another name.

**The cost.** Such an archive must be split by hand before a restore. Other files in an archive are still destroyed with it.
