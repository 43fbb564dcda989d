# R18: Further streams competed with second streams that were running late

**State:** fixed. **Found by:** the promise check. **Test:** `TestFurtherWaitersBeginOnlyWhenTheSecondsAreServed`

**How it showed.** P49 allows a second stream 300 ms after a first. In two runs of the promise check it was broken, in 9 checks of 1,964 and in 3 of 1,952, with 353 ms at worst.
Both runs shared their machine with other work, and came after Go clients had begun to renew their further streams more often ([R12](R12-crowd-collapses.md)).

**Cause.** One was found by reading. The specification has a server write to its further streams after its seconds. But each kind had a timer of its own, so the further streams, which are several times
as many, began after 200 ms whether or not the seconds were done. On a busy server the last seconds then shared their cores with all of them. How much of the delay that explains was not measured.

**Fix.** One goroutine serves an item's seconds, and then its further streams. The test fails without that.

**Cost.** If the seconds run late, the further streams wait for them. [The results](../results/before-the-whole-target.md#the-promise-check) have the runs since.

For another tester, with 1,600 streams at a mirror that was not overloaded, second streams had their rounds after 119 to 203 ms, and further streams always after them.
