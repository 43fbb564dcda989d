# KB5: A server with a slow clock denied published rounds

**State:** fixed. **Found by:** a review. **Test:** `TestASlowClockDeniesNoRoundThatIsDue`, `TestAMirrorThatReachesOnlyALiarDeniesNoPublicRound`

**How it showed.** The documents said that a mirror which reaches only liars denies later rounds. With a right clock that had ended with [S14](S14-members-take-back.md), and the sentence was stale.
With a slow one, a running member or mirror that was cut off still gave 404 for as long as its clock was behind.

**Cause.** Only the time of day said which rounds were due.

**Fix.** The newest round was due when it arrived. So the next is due a period later at the latest, by the monotonic clock, and from then on it gets 503. For a start, see [S3](S3-wrong-clock-at-start.md).

**Cost.** None. Liars who replay the chain at its true pace, to a clock that is as slow, still make a mirror lag unawares. It then takes nothing back.
