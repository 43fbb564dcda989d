# ZP1: In a halt, each of a Node client's waits polled by itself

**State:** fixed in part. **Found by:** a tester. **Test:** `in a halt, waits far beyond the streams seldom ask and are on time`, `a wait for a late round ends though the streams stand at one that no server has`

**How it showed.** After a halt of 45 s, three busy Node processes that shared a core were 15 to 18 s late. Two with a core each were at most 0.6 s late.

**Cause.** The streams serve only the 32 rounds after the last. Each wait for a later one that was overdue asked every mirror twice a second, so the load grew for as long as the halt lasted.
The Go client's waits stay with its feeds.

**Fix.** Rounds have no gaps, so such a wait sleeps until the streams move or close (`Streams.standstill`). It still asks half as often each time, down to once in 30 s, since the streams may stand at a hole in the mirrors' history.

**Cost.** At such a hole, a late round can be noticed as late again, and by up to 30 s.

**Run.** With five new waits a second, a halt of 75 s took 6.1 s of CPU, against 18.8 s (one run, side by side). In the test, 20 waits had made 16,043 requests, and must now make under 1,000.

**Failed attempt.** Sleeping only after an `overdue` passed the test and gained nothing with real mirrors, whose refusals in that halt did not say so. The test now has both kinds.

**What is left.** Polls were not the whole cause. With three of the tester's processes on one core, the worst lag was 3 to 7 s before the fix and with that attempt, and the final fix was not run so.
In a profile of the 10 s after that halt, pairings took the largest share, since each client checks every overdue round on its one thread ([H9](H9-burst-outruns-one-thread.md)). A hidden page has no streams, so its waits still poll.
