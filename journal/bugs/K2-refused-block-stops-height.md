# K2: With a motion pending, links that failed and came back stopped agreement for good

**State:** fixed. **Found by:** a tester. **Test:** `TestAMotionThatBecomesUnsafeDuringAHeightDoesNotStopIt`, `TestAMotionThatRemovesNobodyNeverWaits`

**How it showed.** In the first form of the fix for [C2](C2-motion-without-a-quorum.md), which was never released. With f dead and a harmless motion pending, two links failed in turn, and no block was ever agreed again.

**Cause.** A verdict that rested on the links of one moment was kept for the whole height, and each maker has only one block.

**Fix.** The block is valid whatever the links are, and only the vouch is withheld, for as long as the reason lasts. A motion that removes nobody never waits. The last f + 1 makers propose no removal.

**Cost.** A height that falls to one of those makers carries no removal, which then waits for the next.

**What was run.** The tests were seen to fail with the fix taken out. The tester's script passed once. Its control was not run.
A second tester found that the last makers come too late to be relied on at every height ([AO4](AO4-removal-puts-heights-off.md)).
