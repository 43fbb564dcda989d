# XK1: A mirror that was catching up lifted the guard against old disks

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsCatchingUpHasNotAnswered`, `TestEveryGuestMustAnswer`

**How it showed.** Three real members of four returned on snapshots, each with four mirrors in `restore-from`. Only one mirror was up, on an empty disk, and it gave 503 for `latest`. The members voted, and round 84 got a second value (P1).

**Cause.** The new guard of [M1](M1-old-disk-fork.md) counted any answer, though that mirror knew that it might lack rounds.

**Fix.** A mirror counts only once it has caught up. Those that have not end the wait only if all the named ones have answered, since nobody is then left to hear.

| option that lost | why |
| --- | --- |
| Count a mirror whose lineage has a total | We wrote that first. By reading, a restarted mirror gives none until a new block is agreed. So after a power cut of all, one dead mirror would have kept its members out for good. |
| Wait for over half of the mirrors | With 39 operators down every other member is needed, and some lists would have no majority left. |

**Cost.** One more request to each mirror, repeated until that has caught up.

**Replayed** on four real members and two mirrors: none voted while the mirror with the newer blocks was away.

The tester also showed a fork with a mirror that had caught up from a restored member. That is [XK4](XK4-mirror-vouches-for-old-disks.md), which made this rule stricter.

**Since then,** [guests](../guests.md) have replaced the rule above. One guest must still have caught up.
