# AP2: `draw run` called a conflict of lineages an interruption

**State:** fixed. **Found by:** a tester. **Test:** `TestAConflictOfLineagesIsNotCalledAnInterruption`

**How it showed.** Given two mirrors with different certified lineages, `draw run` said "interrupted; nothing is lost, so run the same command again". An organiser who tried again with one mirror could be given the forger's result, and had never heard of the conflict.

**The cause.** Every error of the wait for the round was taken for Ctrl-C.

**The fix.** The command says "interrupted" only if it was, and otherwise gives the error.

**The cost.** None. The exit status is still 2, as for a conflict in the other commands of a draw.

**What was run.** The test fails without the fix, and passes with it. The real command was run at two such mirrors before and after, and at one as a control.
