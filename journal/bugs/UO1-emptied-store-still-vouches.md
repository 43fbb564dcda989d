# UO1: A mirror that had lost its store vouched for old disks

**State:** fixed. **Found by:** two testers, of whom the second called it UP2. **Test:** `TestAGuestWithAnotherStoreGivesNoLeave`, `TestAStoreKeepsItsIDOnlyWhileItForgetsNothing`, `TestAServerThatNamesNoStoreIsNoGuest`

**How it showed.** Three real members of four returned on snapshots, and one of their two mirrors was away. The other had lost its folder `store`, but not its file `followed`, and caught up from a restored member. It held height 9 and said that it had followed 17. The members voted at height 10, and round 160 got a second value, in three runs of three (P1).

**Cause.** The rule of [XK4](XK4-mirror-vouches-for-old-disks.md) had only an upper bound. So a mirror that said "height 17 was agreed" counted as saying that the chain ends at 9.

**Fix.** A mirror counts only for the height that it has followed, and the next. We did not make the mirror compare the file with its store. The member's bound covers that, and also a balancer behind which the header and the blocks come from different mirrors.

The twin was a server that sent no `Tallyglass-Followed`, which vouched for every height. So a proxy that dropped the header turned the guard off. Such a server now counts only as having answered.

**Replayed:** the three members abstained, and no round got a second value.

**Cost.** A member that lists only members, or mirrors of `bd7d54a`, waits for all of them after a start. The change can only make a member abstain, so it cannot give two values.

**Since then,** [guests](../guests.md) have replaced the rule above. The ID lies inside the store, and is lost with it.
