# UP3: After some halts, restarted members wait for a dead mirror

**State:** open. **Found by:** a tester. **Test:** `TestABacklogThatIsAgreedInSightCountsAsFollowed`, expected to fail

**How it shows.** One operator of four is gone, with member and mirror. The other members are killed for a minute, return, and are killed again while they clear the backlog.
They then abstain until the dead mirror returns, though both live mirrors ran throughout and no disk is old (P24). So does a member whose only live mirror was down with it.
Either takes more than f faults. Taking the dead mirror out of `restore-from` ends it.

**Cause.** It is the price of [XK4](XK4-mirror-vouches-for-old-disks.md)'s fix. A mirror has *followed* a block only if it was in touch at that block's scheduled start, and so follows none of a backlog.

**What was weighed.** We built none of these, since each brings a fork back.

| option | why it lost |
| --- | --- |
| Count every block that arrives while the mirror is in touch | Let members be restored to heights 9, 12 and 12 of a chain that reached 17. A mirror that pins the first sees blocks 10 to 12 arrive just as a backlog's would, and vouches for 12. |
| The same, but only for a mirror that never restarted | A paused mirror is on time by its rounds as it wakes, a lookahead before its blocks are. That was XK4's third case. |
| Give up on a dead mirror after some minutes | The fork of XK4 comes some minutes later. |

**What is left to try.** A member could sign, in its answer to a poll, that it has passed this guard since it started. Then f + 1 such answers could stand for a mirror. That changes the wire, and does not help when all have restarted.
