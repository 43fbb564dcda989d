# S12: A true block from far ahead held a mirror up

**State:** fixed. **Found by:** a tester. **Test:** `TestABlockFromFarAheadDoesNotHoldUpTheComingSeals`

**How it showed.** A stranger spent the honest upstream's rate, and a hostile upstream gave only true blocks, several heights ahead. The mirror then waited 6 s for a round.

**Cause.** Such a block moves the head past seals that the mirror lacks. Its long polls asked only beyond the head, and the requests that fill holes do not pass a spent rate.

**Fix.** The long polls ask for the first seal that the coming rounds lack. It costs nothing.

**Runs.** The test fails on the old code. In the scene `true-block` the longest wait was 2.0 s. Its first run did not get past its set-up, as in [S7](S7-two-handovers.md), and its control was not run.
