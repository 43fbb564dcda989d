# G7: A burst of reads fails though every mirror is well

**State:** fixed in part. **Found by:** a tester. **Test:** `TestABurstOf200ReadsSucceeds`, `TestABurstOf1000ReadsSucceeds`

**How it showed.** At mirrors 100 ms away, 19 of 200 reads that were made at once failed with "no answer in time", and over 800 of 1,000.

**Cause.** A client opens at most four connections to a mirror, with one request on each, and a request that has queued for 5 s ends.

**Fix.** With the fix for G6, a read that has stalled moves to other mirrors, and that is enough for 200. A burst of 1,000 still fails in part, and
its test is expected to fail. The error is `ErrUnavailable`. A queue with no time limit would grow without bound, so the
cure is more requests on each connection. That was not tried.

**Run.** The test of 200 fails on 023d439. With real programs, none of 200 reads failed and the slowest took 3.9 s. Of 1,000, 522 failed.

A tester added one lying mirror to such a burst, and got a false `ErrNotYet`. That is [AG1](AG1-request-never-sent.md), which is fixed.
