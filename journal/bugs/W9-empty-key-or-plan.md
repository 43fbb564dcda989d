# W9: A killed `draw commit` left an empty file that stopped every later run

**State:** fixed. **Found by:** a tester. **Test:** `TestAKeyOrAPlanGetsItsNameOnlyWhenItIsWhole`

**How it showed.** Killed as it wrote its key or its plan, the command refused that file at every later run.

**The cause.** The file got its name before its bytes.

**The fix.** Both are written under another name, synced, and then linked into place, which still never overwrites (`durable.CreateWhole`).

**The cost.** A kill can leave a hidden temporary file. On a file system with no hard links, such as FAT, the file is written in place as before.

**What was run.** The test fails on 023d439. The tester's script passes. Two of its cases kill the command at a write to the final name, which no longer happens, so the test is the real proof.

A second tester read the fix for a way to overwrite a file or leave half of one, and found none.
