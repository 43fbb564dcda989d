# UP3: After some halts, restarted members wait for a dead mirror

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMirrorThatDiedTwoBlocksEarlierIsNoGuest`, `TestGuestsThatWereAllDownStayOnTheList`, `TestAfterARestartOfAllThoseWhoseMirrorsAnswerFreeTheRest`, and `TestAllRestartThoughAGuestDiesWithThem`, which is expected to fail

**How it shows.** One operator of four is gone, with member and mirror. The other members are killed for a minute, return, and are killed again while they clear the backlog.
They then abstain until the dead mirror returns, though both live mirrors ran throughout and no disk is old (P24). So does a member whose only live mirror was down with it.
Either takes more than f faults. Taking the dead mirror out of `restore-from` ends it.

**Cause.** It is the price of [XK4](XK4-mirror-vouches-for-old-disks.md)'s fix. A mirror had *followed* a block only if it was in touch at that block's scheduled start, and so followed none of a backlog.

**What was weighed.** We built none of these, since each brings a fork back.

| option | why it lost |
| --- | --- |
| Count every block that arrives while the mirror is in touch | Let members be restored to heights 9, 12 and 12 of a chain that reached 17. A mirror that pins the first sees blocks 10 to 12 arrive just as a backlog's would, and vouches for 12. |
| The same, but only for a mirror that never restarted | A paused mirror is on time by its rounds as it wakes, a lookahead before its blocks are. That was XK4's third case. |
| Give up on a dead mirror after some minutes | The fork of XK4 comes some minutes later. |

**Fix and cost.** Those of [ZC1](ZC1-slow-mirror-lifts-the-guard.md). Members say what they have seen decided since their start, which holds for a backlog too.

**What is left** is P24's condition. If the live mirrors missed the last blocks, members wait for their whole list. For a while a returning mirror took the word of those that had stayed up, which ended that halt. But it gave two values ([YG1](YG1-stale-word-lifts-the-guard.md)).

**A second fix** is that [f + 1 members with leave free the rest](../leave-to-vote.md). Seven members, of whom three listed the dead mirror, went on after a restart of all (one run). The halt is left where fewer than f + 1 have a list that answers, or fewer than q during a handover's vote.

**Since then,** [guests](../guests.md) have replaced the rule above. Mirrors that were down too now count, and one that died two blocks before the others is not awaited. One that died with the members is, even where the old rule went on, and [no rule can avoid that](../leave-to-vote.md#what-is-impossible).
