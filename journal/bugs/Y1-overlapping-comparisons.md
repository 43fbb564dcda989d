# Y1: Calls of `Committees` that overlapped held up every answer

**State:** fixed. **Found by:** a tester. **Test:** `TestOverlappingComparisonsHoldNoAnswerUp`

**How it showed.** One mirror of three was silent, and a Go client called `Committees` twice a second. A read took 20 s, which was until those calls stopped. With calls 2 s apart it took 0.76 s.

**Cause.** This came with the fix for [G3](G3-retired-keys.md). A comparison counted only if no later one had begun by its end, and each call begins one.

**Fix.** Every comparison counts. It costs nothing.

**Run.** The test fails without the fix. With real programs, the read then took 0.77 s.

A second tester read the change and its tests, and found no fault, but made no run of real programs against it.
