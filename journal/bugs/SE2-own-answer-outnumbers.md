# SE2: With a short list of peers, a fooled member's own answer kept it on the forgery

**State:** fixed. **Found by:** a tester. **Test:** `TestAMembersOwnAnswerDoesNotHelpThievesToOutnumberAShortList`

**How it showed.** An empty member of seven listed itself, two thieves of a retired quorum's keys, and two honest members, which were out of reach for its first 5 s. It took the forged history, as in [J9](J9-empty-mirror-first-lineage.md).
When both honest members had contradicted it, it dropped its doubts and went on serving forged rounds, in two runs of two. It ended as it should without its own name on the list, and also before the fix of [AQ4](AQ4-short-list-lowers-f.md).

**Cause.** That fix bears one contradiction fewer than the honest peers that a list must hold, and counted the member itself among those. But operators share one `peers.json`, so a member calls itself too, and always agrees.
At 120 members, that left lists of 60 to 79 names open to 39 thieves (calculated).

**Fix** (`member.Services.countOthers`). The member's own name does not count. Only its keys or the genesis can say what that is, since a forged committee could give it any. A member that cannot tell takes itself to be listed.

**Cost.** A list must name 2f + 1 members beside its owner to bear f thieves.

**Run.** The test fails without the fix. On real processes, the same member ended in two runs of two.

A second tester fooled a real member with such a list of five, which kept its doubt and its keys while both honest peers were away, but with a list of four it had no doubt at all ([KL1](KL1-short-list-confirms-a-removal.md)).
