# UB3: With a slow clock, TypeScript called a drawn draw registered

**State:** fixed. **Found by:** a tester. **Test:** `js/test/live/live.test.js`

**How it showed.** On a real network, a client's clock was a minute or an hour slow. `find` said `registered` of a draw that was over, even after that client had returned the draw's round (P55, P57). No result was false.

**Cause.** `find` did not ask for a round that its own clock had not reached. The Go command and the page always ask.

**Fix** (`js/src/draw/find.ts`). It always asks. If the round is not due by the clock and no server gives it, the draw is `registered`, as before.

**Cost.** A look-up of a draw that is still to come makes one more request to each server, and waits for a silent one. No format changed.

**What was run.** The test plays the tester's case on real processes. It fails without the fix, and passes with it.

A reviewer read the fix and found no hole, but did not run it.
