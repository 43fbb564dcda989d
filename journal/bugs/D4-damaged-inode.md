# D4: One bad bit in an inode stopped a member at every start

**State:** fixed. **Found by:** a tester. **Test:** `TestANameThatCannotBeLookedUpGetsASpareThatOutlastsFsck`, `TestAStoreWorksThoughTheFolderOfATableIsUnusable`

**How it showed.** With one bit changed in the inode of a store's file, on ext4, every start ended with `rename ...: bad message`.

**Cause.** A file that could not be opened was renamed, but a rename must look the name up just as the open did.

**Fix.** A file or a table's folder whose name is unusable gets a spare beside it. Reads look in both ([BS1](BS1-read-error-hides-a-write.md)), because fsck may bring back the old file without what was written since.
A `FORMAT` that cannot be replaced is done without. The signing record gets no spare on purpose, since fsck could then bring back an old record. Such damage there, to the files of the height in progress, or to a folder above the tables, makes a write fail, and the runbook says to run fsck.

**Cost.** Each opening of a store's file first looks for a spare, which is one or two more system calls.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `inode` passed once, as did the control.
A second tester made the opening of a spare fail, and lost a file ([AO2](AO2-spare-overlooked.md)).
