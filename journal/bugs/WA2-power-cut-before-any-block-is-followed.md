# WA2: A power cut just after a chain's second block halts it

**State:** fixed. **Found by:** a tester. **Test:** `TestGuestsThatWereAllDownStayOnTheList`, `TestWithNoListAllMirrorsMustAnswer`

**How it shows.** Everything was killed as soon as a member had decided block 2, before the listed mirror had followed any. The members returned once rounds were due. Three rounds came, and no more blocks (P24).
That was so in 7 runs of 8, and in 6 of 8 before [WO1](WO1-stale-word-counts-as-an-answer.md)'s fix. With the kill 0.3 to 1.3 s later, all of six went on.

**Cause** (read). The members open the sealed rounds without a vote. They then hold a round, and their mirror has followed nothing, which is what [WL1](WL1-every-listed-mirror-emptied.md)'s guard waits on.

**No fix was tried.** It looks just like snapshots of that moment beside an emptied mirror. A member could note that a mirror has once followed a block, and wait only after that, but earlier snapshots would be unguarded.

**Since then,** [guests](../guests.md) have replaced the rule above. A mirror is a guest from the first vote, and need not have followed a block.
