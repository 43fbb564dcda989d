# W6: Mirrors that dropped claims made a draw late or void

**State:** fixed. **Found by:** a tester. **Test:** `TestServersThatDropAClaimCostNoBlock`

**How it showed.** With 12 mirrors that said 202 and dropped the claim, draws took up to 237 s. After a long halt, 6 of 12 were void.

**Cause.** `Register` gave the claim to one server in each block.

**Fix.** It gives it to every server in each block.

**Cost.** One request to each mirror in each block, until the draw is registered.

**Run.** The test fails on 023d439. With real programs, eight draws beside 12 such mirrors took 35 or 36 s, as the controls did. After a halt of two
hours, all 24 draws were registered, six of them beside eight such mirrors.

A second tester read the fix for a mirror that would not get the claim, found none, and did not run the real programs again.
