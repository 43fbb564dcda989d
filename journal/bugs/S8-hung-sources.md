# S8: Hung upstreams made a mirror's refill take minutes or hours

**State:** fixed. **Found by:** a tester. **Test:** `TestHungSourcesAreNotWaitedForOneAfterAnother`

**How it showed.** With 39 upstreams that took requests and never answered, and one honest one, an empty mirror needed over four minutes for 120 old rounds.

**Cause.** Each late request was taken for a sign of a slow link, and raised the patience with every source. The records then went to the next hung one, which was waited for longer than the last.

**Fix.** After a late request, sources that have given something are asked first. That was our first try, and in the simulation it still took up to 68 minutes when the honest source had not been asked yet.
So a source that has never answered now adds nothing to the patience, while another is yet to be tried. The slowest of 24 simulated cases then took 115 s, against over four hours at first.

**Cost.** On a link that is slow from the start, a request may be repeated at each source before the patience grows. The simulated slow links still fetched no more than 1.00 times what they lacked.

**Runs.** The test fails on the old code. The scene `hung-refill` took 48 s, with the first half of the fix only, and its control 1 s.
