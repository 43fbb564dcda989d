# RL1: A hearing of lineages that was held by a fast clock counted as fresh for too long

**State:** fixed. **Found by:** a review. **Test:** `TestAHearingLastsThirtySecondsAndNoneBeforeItBegan`

**How it showed.** Only by reading. A mirror whose blocks have run out hears every upstream's lineage, unless it did so in the last 30 s ([AQ1](AQ1-paused-mirror-takes-a-fork.md)).
A hearing that was held while its clock was a year fast would have counted as fresh for a year, once the clock was set right. A thief of retired keys could then have fooled the mirror after a pause.

**Cause.** The check of a hearing's age had no lower bound.

**Fix.** A hearing that seems to lie ahead is not fresh. That costs one more hearing after a clock is set back.

**Run.** The test checks that rule alone, and fails without the bound. One attempt to show the forgery with a whole mirror did not: that mirror served the true round even without the fix.
The review also thinks that a machine which wakes with its clock still at the time of its pause holds no hearing. That is [FO2](FO2-frozen-clock-holds-no-hearing.md).

A second tester's two real mirrors, whose clocks had been a day fast, refused the fork, and two without the fix stored it. A clock that stands still is [FO2](FO2-frozen-clock-holds-no-hearing.md).
