# AO5: A backup that failed had emptied the one before it

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupHoldsTheKeysOrFails`

**How it showed.** The guide's lines were run again with the same `BACKUP`, while `keys` was a link to a disk that was not mounted. They failed, and left an empty archive in place of the good one.

**Cause.** `tar` empties its file before it reads anything. The guide asked for a new file, and did not check it.

**Fix.** The lines fail if `BACKUP` exists, as those of the yearly renewal do. This costs nothing.

**What was run.** The test was seen to fail without the fix. The tester's script failed before it, and passes with it.
Another tester read the lines, and found no way for them to spoil an earlier backup.
