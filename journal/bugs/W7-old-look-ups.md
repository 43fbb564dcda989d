# W7: A flood hides draws that are over four hours old

**State:** open. **Found by:** a tester. **Test:** `TestAnOldDrawIsFoundThoughStrangersFillTheQueueForSearches`

**How it showed.** Strangers in 32 networks looked up old IDs that nobody had used. `draw find` was then told that the server was busy in 37 of 40 tries. No answer was false.

**Cause.** The stamp for an old ID has a step for each block of its window, so a look-up may read 256 blocks. All such look-ups share one worker and 16 places.

**Why it is open.** No fix was tried. More places only raise the price. An index of the registered IDs would let real draws skip the queue, but it is a new table in the store,
and a crook who registers at the end of the window still makes each look-up of that draw cost as much.

**Runs.** The test, which fills the queue directly, fails as expected. The tester's script was not run again.
