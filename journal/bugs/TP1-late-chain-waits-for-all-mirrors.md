# TP1: A chain that starts late waits for every `restore-from` mirror

**State:** open. **Found by:** a tester. **Test:** `TestANewChainBeginsThoughAMirrorIsDown`, `TestAMemberOfAChainThatStartsLateSaysThatItWaitsForItsMirrors`

**How it shows.** Four members started after round 1 was due, with one listed mirror down. No round came until that mirror started (P24).

**Cause.** Once round 1 is due, a mirror with no round looks just like the emptied one that gave [a fork](XK4-mirror-vouches-for-old-disks.md), so it does not count.

**Why no rule can mend it.** Suppose that the chain did begin on time, that the members and the live mirrors were restored to snapshots from before that, and that the absent mirror holds the rounds.
Every disk, clock and answer is then the same as in a late start, and a vote would give round 1 a second value. Only the operators know which it is. They can start the mirror, or take it off their lists.

**What was mended.** `status` said that the members were fetching blocks, and sent operators to the steps for a lost block. A member now says that it waits for its mirrors, and the advice at height 1 is to start them.
The status is public, so it does not give their addresses.

**Since then,** [guests](../guests.md) have replaced the rule above. No clock is read, so a chain that starts on time waits in the same way. A member's status now gives the host of the mirror.
