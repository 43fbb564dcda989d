# WO1: One stale word made an emptied mirror count as having answered

**State:** fixed. **Found by:** a tester. **Test:** `TestAGuestWithAnotherStoreGivesNoLeave`, and `TestGuests` in the simulation

**How it showed.** Three members of four returned on snapshots, and the only mirror that they listed was emptied. They voted within 4 s, and a round got two values (P1).
It did so in two runs of two where that mirror's upstreams were restored mirrors, and in two of two where its pin had been cut off. With those upstreams down, nobody voted.

**Cause.** [YG1](YG1-stale-word-lifts-the-guard.md)'s fix took an upstream's first word for a rise from 0, and so for height 1. That height means "unknown", which counts as an answer, so [WL1](WL1-every-listed-mirror-emptied.md) was back.
The test of that fix demanded the 1.

**Fix.** A first word counts for nothing. Only "unknown" itself, as from an older release, is taken at once. The test now demands 0, and both of the tester's scripts give one value (one run of each).

**Cost.** A new mirror counts as emptied until it has seen a block agreed, as the guide says. So does a relay after each start ([WA1](WA1-restarted-relay-is-an-emptied-mirror.md)).

**Tests that changed.** Three in `followed_test.go` waited for that 1 to learn that the mirror had asked. They now count its questions. In one, a mock's word began above where it then rose to, and now begins just below.
The rule is still in neither the model nor the simulation.

**Since then,** [guests](../guests.md) have replaced the rule above. An emptied mirror has another ID, whatever its upstreams say.
