# G1: One mirror with no key hung a watch and a registration for ever

**State:** fixed. **Found by:** a tester. **Test:** `TestNoLineageHoldsACallForLong`, `TestAServerThatStallsALookUpDelaysNoRegistration`

**How it showed.** A mirror named an unknown committee, and then sent page after page with one unsigned handover from the first committee to itself.
`watch` and `draw commit` never ended.

**Cause.** `newsIn` passed over any handover that led to a known committee, unchecked, and only that check would have ended the reading.

**Fix.** A handover is passed over only if both of its committees are known to follow each other. A server whose pages have taught nothing for 10 s is
left. It costs nothing.

**Run.** Both tests fail on 023d439. With real programs, `watch` beside such a mirror printed its three rounds in 5 s, and `draw commit` took 35 s.
The controls took 5 s and 30 s.

A second tester read the fix for another way to keep a lineage going, found none, and did not run the real programs again.
