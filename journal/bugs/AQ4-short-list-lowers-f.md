# AQ4: A short list of peers lets fewer thieves end a member

**State:** open. **Found by:** a review. **Test:** `TestOneThiefCannotEndAMemberWithAShortListOfPeers`

**How it showed.** In a test, a member of seven held the true lineage, doubted it, and listed three peers. One of them showed a fork made with retired keys, and the member ended for good.

**Cause.** `member.Services.confirmLineage` takes f from the length of the list. Since the fix of [AQ1](AQ1-paused-mirror-takes-a-fork.md), it runs whenever the blocks have run out, and not only after a start.

**Why it is open.** No code was tried. The newest committee cannot give f, since a forged one can be as large as the thief likes. And with any larger f, a fooled member with a short list
could never hear enough contradictions, and would serve forged rounds for good, which is worse than ending. A list that names the whole committee, and nobody who has left, is not affected.
