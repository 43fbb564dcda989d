# XK4: A mirror caught up from a restored member, and lifted the guard against old disks

**State:** fixed. **Found by:** a tester. **Test:** `TestAGuestWithAnotherStoreGivesNoLeave`, `TestAMirrorThatIsNoGuestEndsNoWait`, `TestEveryGuestMustAnswer`, `TestWithNoListAllMirrorsMustAnswer`

**How it showed.** Three real members of four returned on snapshots, while the mirror with the newer blocks was away. Their other mirror had an empty disk, and pinned one of them.
It caught up from that member, the members voted 20 s later, and a round got a second value (P1). The tester called it XK1b. A mirror that had been stopped, or paused, since before the snapshots gave the same fork.

**Cause.** After [XK1](XK1-empty-mirror-lifts-the-guard.md), any mirror counted that had caught up. But that is only its upstreams' word, so the members heard their own echo.

**Fix.** A mirror keeps, in the file `followed`, the newest height that was begun and stored while it was in touch with the beacon. It sends that as `Tallyglass-Followed`. Since [ZC1](ZC1-slow-mirror-lifts-the-guard.md) it goes by the members' word, and not by its clock.
A member counts a mirror only if that is the newest height that either knows, or the one before. Otherwise it waits for its whole list, so a restart of all still goes on.

| option that lost | why |
| --- | --- |
| Always wait for every mirror | After a power cut of all, one dead mirror would halt the beacon. |
| Wait for over half | Two emptied mirrors of three would lift the guard. |
| Count no mirror that started empty | Its next restart would hide that, and a mirror that was only down forks too. |
| Count a mirror that is on time | Rounds are on time for a whole lookahead after a snapshot. |

**Cost.** A mirror syncs one more small file for each block. P24 is weaker: if the beacon has halted, a listed mirror is dead, and no live one followed the last blocks, a restarted member abstains until the dead one returns or is taken off its list.
That also holds for a second halt before the beacon has caught up from the first, and for a new chain whose members start after round 1 is due.

**What is left** is [M1](M1-old-disk-fork.md)'s remainder. A mirror that went down between the snapshots and the halt counts, and lacks the last blocks. So did a server that sent no such header, until [UO1](UO1-emptied-store-still-vouches.md).

**On real processes,** with four members and two mirrors:

| the mirror that answers | before | after |
| --- | --- | --- |
| emptied, and pinned | forked | no vote |
| the same, and restarted after catching up | not run | no vote |
| stopped, or paused, from 12 s before the snapshots | forked | no vote |

Once the other mirror and the fourth member were back, all served the first values. In four runs of eight the beacon then stood still. In the one that we looked into,
the three had discarded their stale records, and `status` asked for resumes. It also stood still in a run of XK1 before this fix.

With no old disk, the beacon went on after a kill of everything: with all back, with both mirrors emptied, and with one member and one mirror left dead.

**Since then,** [guests](../guests.md) have replaced the rule above. A mirror that has only caught up has another store, or is no guest.
