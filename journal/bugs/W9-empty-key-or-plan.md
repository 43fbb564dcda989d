# W9: A killed `draw commit` left an empty file that stopped every later run

**State:** fixed. **Found by:** a tester. **Test:** `TestAKeyOrAPlanGetsItsNameOnlyWhenItIsWhole`, `TestAKeyGetsItsNameOnlyWhenItIsWholeThoughThereAreNoLinks`

**How it showed.** Killed as it wrote its key or its plan, the command refused that file at every later run.

**The cause.** The file got its name before its bytes.

**The fix.** Both are written under another name, synced, and then linked into place, or renamed by a call that replaces nothing and needs no hard links (`durable.CreateWhole`).

**The cost.** A kill can leave a hidden temporary file. A file system that has neither call cannot make a file both whole and new in one step. There it is written in place, since half a file is refused and a replaced key is lost. Only Linux was run, with links refused by `strace`.

**What was run.** The test fails on 023d439. The tester's script passes. Two of its cases kill the command at a write to the final name, which no longer happens, so the test is the real proof.

A second tester read the fix for a way to overwrite a file or leave half of one, and found none.
