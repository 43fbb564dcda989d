# W4: One lying mirror stalled a registration

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatStallsALookUpDelaysNoRegistration`, `TestNoLineageHoldsACallForLong`

**How it showed.** A mirror dropped the claim, and answered the look-up with the true lineage, one handover every 35 s. `draw commit` took 351 s, and
3 of 12 draws were void. This file is of the Go client. T6 is of the TypeScript one.

**Cause.** Only each request for the lineage had a limit. A look-up of a pending draw waits for every server, and `Register` sent only between
look-ups.

**Fix.** A server whose pages teach nothing for 10 s is left, as for G1. `Register` sends and looks up by the clock, and no step waits for an earlier
one.

**Cost.** Beside a slow mirror, several look-ups are under way at once. `draw find` of a pending ID still waits for one slow page, which may take 37
s.

**Run.** Both tests fail on 023d439. With real programs, six draws beside the liar were registered in 4 or 5 s, and `draw find` took 36 s.

A second tester read the fix for a request that could put a step off, found none, and did not run the real programs again.
