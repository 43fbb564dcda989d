# TB3: A commit that lost to a rival removed the registered plan

**State:** fixed. **Found by:** a tester. **Test:** `TestACommitThatLosesRemovesOnlyItsOwnPlan`

**How it showed.** An organiser suspended a waiting `draw commit`, removed its plan, and committed a better list to the same file. When the first command went on, it removed that file.

**Cause.** The command removed `--out` without looking at what it held by then.

**Fix.** It removes the file only if that still holds its own plan. That costs nothing.

**Run.** The test fails without the fix, and passes with it.

A second tester ran the first one's script again on a real devnet, and the registered plan stayed.
