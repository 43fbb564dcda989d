# KB12: With one member of four down, a restarted mirror gave no round

**State:** fixed. **Found by:** a tester. **Test:** `TestAnyFaultsLeaveAMirrorAMajority`, `TestAMirrorStartsAndGoesOnWithItsOwnMemberAmongTheDead`, `tallylab chaos upstreams-restart`

**How it showed.** A devnet's mirror was restarted while its first upstream was dead. It took no new block, though the beacon went on.

**Cause.** A start needed the first upstream or a majority, but the guide and the devnet gave f + 1 upstreams, of which f faults leave one.

**Fix.** They now give 2f + 1, and a pin. `doctor mirror` warns of a list in which f faults could leave no majority, and `setup mirror` of a missing pin.

**Cost.** A start on one unpinned upstream in 40 does not come back, since [it cannot be told from a forgery](../pins-and-lists.md#why-a-start-cannot-rest-on-one-unpinned-upstream-in-40).
