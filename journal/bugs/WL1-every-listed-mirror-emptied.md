# WL1: Restored members fork if every mirror that they list was emptied too

**State:** fixed. **Found by:** a tester. **Test:** `TestAGuestWithAnotherStoreGivesNoLeave`, and `TestGuests` in the simulation

**How it shows.** As in [UP5](UP5-members-outrun-their-mirror.md), but the emptied mirror's pin was paused for 8 s. Rounds got second values in three runs of three (P1). It is a case of [M1](M1-old-disk-fork.md).

**Cause.** After 2 s the mirror catches up from a majority of its upstreams, which are the restored members. It vouches for nothing, but all listed mirrors had then answered, which ended the wait.

**Fix.** A member that holds a round does not take its list for answered while every mirror on it says that it has followed nothing. Three things keep that from halting a sound chain:
- Since [ZC1](ZC1-slow-mirror-lifts-the-guard.md), a mirror follows a backlog too. So one of a late chain has followed something from its first block on.
- The headers come with refusals as well. A first draft lacked that, and a power cut before round 1 halted the chain.
- A folder or an upstream of an older release gives height 1, which means "unknown". That counts as an answer, and vouches for no block.

| option that lost | why |
| --- | --- |
| Wait 20 s more, or until the mirror has heard its pin | The guide's mirrors pin their own member, which is restored too. |
| Never count a mirror that has followed nothing | One emptied mirror would halt a beacon whose mirrors were stopped first. The others on the list say just as much without it. |
| Vote only if the record has reached the newest block and a mirror has followed about as far, or on the word of f + 1 peers or the operator | By reading, a shutdown with the mirrors first would halt the beacon. Its runs never got as far as the fault. |

**Cost.** If a quorum restarts, and every mirror that they list is emptied or new, the beacon halts though no disk is old. Members cannot tell that from this bug. [The runbook](../../docs/RUNBOOK.md#more-than-39-members-are-down) has the ways out.
`TestRestoredMembersDoNotVoteWhileTheirMirrorIsDown` began with just that, and so demanded the vote that forks here. Its mirror now follows a block before the first restart. Its checks and limits are unchanged.

**What is left** is [M1](M1-old-disk-fork.md)'s remainder. A list counts if any mirror on it has followed something, however long ago, or does not say.
A folder that was filled with `restore` gave two values that way, which was [YG3](YG3-filled-folder-passes-for-an-old-mirror.md).

**Since then,** [guests](../guests.md) have replaced the rule above. An emptied mirror has another ID, whatever its upstreams say.
