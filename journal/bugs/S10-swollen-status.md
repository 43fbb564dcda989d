# S10: Hostile upstreams swelled a mirror through its status

**State:** fixed. **Found by:** a tester. **Test:** `TestAReportThatWouldSwellIsNotPassedOn`, `TestTheFirstUpstreamsViewReturnsAfterAFailure`

**How it showed.** Upstreams gave a report of 340,000 `{}`. The mirror wrote that megabyte out as 25 MB, and readers that did not read kept each copy alive, up to 1.6 GiB.

**Cause.** Only the length of what came in was bounded.

**Fix.** The number of a report's parts is bounded before it is parsed, and its length again as it is written out.

**A sibling.** The mirror stayed with whichever upstream had last answered. So after one failure of the operator's own member, a liar supplied `/v1/status` for good. The first upstream is now always asked first.

**Cost.** While the first upstreams are silent, each fresh report waits 200 ms for every doubling of their number.

**Runs.** Both tests fail on the old code. In the scene `swollen-status` the peak was 41 MiB, and 38 MiB in its control.
