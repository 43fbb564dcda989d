# G10: The lookahead ignored a motion that had changed it

**State:** fixed. **Found by:** a tester. **Test:** `TestTheLookaheadFollowsAMotion`, `TestTheSoonestClosingTimeFollowsAChangedLookahead`

**How it showed.** `Chain.Lookahead` said 44 s after a motion had made it 54 s. `draw.Soonest` and `Register` use it.

**Cause.** It read the genesis.

**Fix.** It reads the newest committee whose changes the chain has. A read fetches the lineage without those, so `draw commit` now fetches them before
it chooses a closing time. A program must call `Committees` first, as the example does. `Register` also goes by the beacon's own progress, so it does
not depend on the figure.

**Cost.** On a chain that has had a handover, `draw commit` calls `Committees` once.

**Run.** The first test fails on 023d439, and the second fails if the changes are not fetched. With real programs the chain said 54 s.

A second tester read the fix for a path on which `draw commit` lacks the changes, found none, and did not run the real programs again.
