# AQ4: A short list of peers lets fewer thieves end a member

**State:** fixed. **Found by:** a review. **Test:** `TestOneThiefCannotEndAMemberWithAShortListOfPeers`, `TestAShortListOfPeersDoesNotLowerHowManyMayCollude`

**Closed** by [one hearing](../one-hearing.md). The second world below no longer arises, since two thieves cannot fool the member. With too short a list it waits. What follows is the earlier history.

**How it showed.** In a test, a member of seven held the true lineage, doubted it, and listed three peers. One of them showed a fork made with retired keys, and the member ended for good.

**Cause.** `member.Services.confirmLineage` took f from the length of the list. Since the fix of [AQ1](AQ1-paused-mirror-takes-a-fork.md), it runs whenever the blocks have run out, and not only after a start.

**Fix** (`member.Services.bearable`). f is now that of the committee at which the two histories part. The newest committee could not give it, since a forged one can be as large as the thief likes.
So a list of more than 2f peers beside [the member itself](SE2-own-answer-outnumbers.md), which is 79 of 120, bears f thieves, as a whole one does. A shorter list bears one fewer than the honest peers that it must hold, and never fewer than before.

**Cost.** A fooled member with such a list needs up to f + 1 honest answers before it ends, as with a whole list, where fewer did before.

**Why no fix is possible for a shorter list.** Let f be 2, and the list name A, B and C. A and B agree with the member, and C proves another lineage.
In one world the member is right, and C is a thief. In the other, A and B are thieves who have fooled it, and C is honest. Stolen keys make the same signatures as honest ones, so the member sees the same in both.
It must end in the second, or serve forged rounds for good, and so it ends in the first. The same holds for any list of at most 2f. The tests play both worlds.
A thief can also choose an earlier, smaller committee whose keys it has, and then the length of the list gives f, as before.

**Run.** The first test fails without the fix. Nothing was played on real processes.

A second tester found that the fix counted the member itself ([SE2](SE2-own-answer-outnumbers.md)).
