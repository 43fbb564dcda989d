# LD7: A test's stand-in for the transport had a data race

**State:** fixed. **Found by:** a run of the tests with the race detector. **Test:** `TestARunningMemberHearsItsPeersBeforeItTakesABlock`

**How it showed.** That test of the open bug AQ1 failed with a data race in two of eight runs.

**Cause.** The fetcher checks answers side by side, and each check ends in a refund. The stand-in added those up in a plain number. The product had no part in the race.

**Fix.** The number is atomic.

**Cost.** None.

**What was run.** The test passed twelve of twelve runs with the race detector.
