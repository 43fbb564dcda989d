# WA1: Members that list only relays halt after a restart

**State:** fixed in part. **Found by:** a tester. **Test:** `TestMembersRestartAndHandOverBesideADeadMirror`, `TestMembersThatStayedUpFreeThoseThatRestart`, `TestSetupRefusesAListOfOnlyRelays`, `TestAServerThatNamesNoStoreIsNoGuest`, and `TestAllRestartThoughTheyListOnlyARelay`, which is expected to fail

**How it shows.** Each of four members listed only a relay of three mirrors. Two members restarted with their relays, and no block was agreed again (P24). So it was when all were killed.
Each halted in two runs of two. Both went on if the relays stayed up, and before [WO1](WO1-stale-word-counts-as-an-answer.md)'s fix.

**Cause.** A relay keeps nothing, so each start makes it an emptied mirror. It used to take its mirrors' first word for an answer, which is just what let an emptied mirror fork.

| option, none of them built | what stands against it |
| --- | --- |
| A relay has answered once its pin, or most of its mirrors, have ever followed a block | That is WO1 for relays: two values if those mirrors are restored with the members, who cannot see whom a relay follows. |
| Refuse a list of only relays | Nothing in its answers says that a server is one. A new field could, for `doctor` to check. |
| Undo WO1's fix | Two values are worse than a halt. |

**The way out** is to list a mirror that has a disk, as the guide and the changelog now say.

**Fix.** [Peers that stayed up give leave](../leave-to-vote.md), whatever a member lists. Three of seven that restarted with their relays went on (one run).

**What is left.** Fewer than f + 1 have leave, or a handover's vote is under way and fewer than q have. With emptied mirrors that looks just like a restore, so `status` names the step that ends the wait.

**Since then,** [guests](../guests.md) have replaced the rule above. A relay says that it has no store, so `setup` refuses a list of only relays that are up, and `doctor` warns of each. Members that run with such a list all the same still need their peers or their operators. Emptied mirrors are part of [UP3](UP3-second-halt-waits-for-a-dead-mirror.md).
