# ZC1: A mirror with a slow clock lets restored members fork

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsNoGuestEndsNoWait`, `TestEveryGuestMustAnswer`

**How it shows** (two runs of two, and not with a right clock). Three members of four returned on snapshots. The only mirror to answer had gone down 15 blocks before those were taken, and returned with its clock 120 s slow.
Round 46 had a second value 23 s later (P1). It is a case of [M1](M1-old-disk-fork.md).

**Cause.** A block counted as followed if its scheduled start was after the mirror came into touch. A slow clock made that true of blocks that it had only copied from the restored members.

**Fix.** No clock is asked. A member says, in `Tallyglass-Decided`, the newest height that it has seen decided since its start, while it could vote. Restored members say 0, since they wait for their mirrors.
A mirror has followed a block once it holds it, and its pin or over half of its upstreams give that height. Mirrors and relays pass the word on. This also ends [ZC2](ZC2-fast-clock-stops-following.md) and [UP3](UP3-second-halt-waits-for-a-dead-mirror.md).

| option that lost, by reasoning | why |
| --- | --- |
| Count only heights beyond those that the upstreams held when the mirror came into touch | Snapshots of different ages make later blocks arrive in sight, so it forks with right clocks. |
| That, and the clock too | Such snapshots and a slow clock still fork, and a fast clock still halts. |
| The member compares the mirror's clock with its own | The mirror's clock may be set right before the member asks. |
| Time the rounds by the monotonic clock | A backlog has no steady pace, and the reserve comes at about the pace of a live chain. |

**On real processes,** with four members and two listed mirrors, once each. A dash was not run.

| what happens | before | after |
| --- | --- | --- |
| this bug | two values | no vote |
| the same, with snapshots of two ages | the mirror vouched, but no fork came | the mirror did not vouch |
| [ZC2](ZC2-fast-clock-stops-following.md) | halted | went on |
| [UP3](UP3-second-halt-waits-for-a-dead-mirror.md), with a second kill in the backlog | halted | went on |
| UP3, with the only live mirror down together with a member | – | went on |
| [WL1](WL1-every-listed-mirror-emptied.md), with both mirrors emptied | two values | no vote |
| [XK4](XK4-mirror-vouches-for-old-disks.md), with an emptied mirror, or a paused one | – | no vote |
| [UP5](UP5-members-outrun-their-mirror.md), with no pause | – | went on, with one value |
| all are killed: before round 1, in a late chain's first backlog, or with one member and one mirror left dead | – | went on |
| the mirrors stop 10 s before the members, and none or one is emptied | – | went on |
| the members of `bd7d54a` are upgraded together, behind new and empty mirrors | – | went on |
| all are killed, and both mirrors are emptied | went on (XK4's run) | halted, until `risk-old-disks` |

**Cost.** A mirror asks each upstream for its newest round once more for each block, and each second while it holds a block that it has not followed.
Members of `bd7d54a` give no word. So until a mirror's pin, or over half of its upstreams, are upgraded, a member that lists it waits for its whole list.

**The fix caused** [YG1](YG1-stale-word-lifts-the-guard.md), which is fixed, and [YG2](YG2-member-and-its-mirror-wait-for-each-other.md), which is open. The table above is from before YG1's fix.

**Tests that were replaced.** `TestOnlyABlockThatWasBegunInSightCountsAsFollowed` checked the rule of the clock, and is gone. The others of that file now run a whole mirror.

**Since then,** [guests](../guests.md) have replaced the rule above. The stale mirror is no guest, and the absent one is awaited. No clock and no upstream's word is read.
