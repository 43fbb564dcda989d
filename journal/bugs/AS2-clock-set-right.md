# AS2: A clock that was slow at the start let a server take rounds back after it had been set right

**State:** fixed. **Found by:** a tester. **Test:** `TestAClockThatWasSlowAtTheStartCountsOnlyUntilItIsSetRight`

**How it showed.** A mirror that had served round 13 started on an old folder with its clock a minute slow. The clock was set right 2 s later, as it is after a boot.
Only then did a stale server answer. From there on the mirror called round 1 the latest, and gave 404 for round 13.

**Cause.** The guard of [S1](S1-one-word.md) read the clock once, at the start. The fix for [S3](S3-wrong-clock-at-start.md) moved that time back, but never forward.
So a clock that had been slow at any moment, however short, switched the guard off for as long as the process ran.

**Fix.** The start is now worked out from the present time, less the time that the monotonic clock has counted since. A wrong clock therefore counts only while it is wrong.

**Cost.** A clock that jumps ahead by more than the server has run has the effect of one that was fast at the start: `latest` gets 503 until it is set right.
Time in which the machine was suspended moves the start forward, which only makes the server more careful.

**Runs.** The test fails without the fix. With it, the script gets 503 on real processes, as its control with a true clock did before.
Another tester read the fix, and found no way round it.
