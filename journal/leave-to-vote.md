# Peers give a restarted member leave to vote

The rules are [G1 to G3](../docs/PROTOCOL.md#leave-to-vote). Figures are for 120 members unless a line says otherwise.

## The problem
If a quorum is restored from snapshots, nobody is left to show it its old votes, and it gives rounds second values ([M1](bugs/M1-old-disk-fork.md)).
At `e9cccf82` the only guard was that every start waited for mirrors to show that no newer block exists. But a mirror knows only what members told it, so each fix met another echo,
and the last two each caused a halt. These are measured, with seven operators on real processes, laid out as the guide says. Each figure in the last column is one run.

| fault | at `e9cccf82` | now |
| --- | --- | --- |
| [WA1](bugs/WA1-restarted-relay-is-an-emptied-mirror.md): three members restart with the relays that they list | halted, 2 of 2 | went on |
| [YG2](bugs/YG2-member-and-its-mirror-wait-for-each-other.md): three operators in turn empty their only mirror, and restart | halted, 2 of 2 | went on, and all seven voted after each |
| [UP3](bugs/UP3-second-halt-waits-for-a-dead-mirror.md): the mirrors stop 60 s before the members, and one never returns | halted, 1 of 1 | went on |
| Restarts in turn beside a dead mirror | those that list it voted after 20.5 s | all voted after 0.4 to 1.4 s, on crowded cores |
| All restart, and every mirror is emptied | halted, and the advice was for a lost block | halted, and the advice names the mirrors |
| All go back four blocks while the mirrors are down | not run | none voted in 100 s; they went on once the mirrors were back |
| Five go back so, beside two that were cut off | not run | the same |

## The rule
A member that starts votes once those who were with it, and have kept their memory, show no newer block. Sealing a block takes 81 notes of the next height, so one of any 40 would know of it.
The poll already asks for notes, and only members that have passed the guard answer from a record. So no mirror matters unless 81 restart together.

A first trial took 12 lines, and ran once on four real members. Two that restarted beside a dead mirror went on. None voted when all four were restored, or three beside a stale fourth, and with f peers in place of f + 1 one did.
It halted at the first handover, where every member begins agreement anew and none had leave. So leave lasts for the process.

## What the trial had wrong
Its model had one height, and an answer said "I hold no block". The product's answers tell of notes, and a model with two heights and notes found these forks.

| the trial's rule | the fork | the rule now |
| --- | --- | --- |
| Any answer from a record counts, so no message need change. | A restored member takes the newest block from its mirror, and has leave there. Its record still notes nothing, so it speaks for every old height. One restore is enough. | An answer tells the height of its leave, and speaks for no lower one. |
| A member with `risk-old-disks` counts like any other. | One of those is restored with the rest, and makes up the number beside f stale ones. | It has no leave, and counts only once its record is proved. So does a member of `e9cccf82`, which cannot tell of its leave. |
| A handover's height is like any other. | The next committee seals that block, so no member of this one need have noted more. | There the answers must show that the height itself had no value. |

Three more came from reading. The poll stopped once a block had proved the record, which a member that cannot vote still brings about by dealing. It now goes on until there is leave.
A block that a mirror has proved outweighs the peers' word. And an answer to an earlier poll of the same process needs no limit, since it speaks of the time of the start.

| other option | why it lost |
| --- | --- |
| Count only proved answers, which needs no new field | A proof takes 2f + 1 members that have passed. In UP3 four of seven have, so it would still halt (by reasoning). |
| Have a member note the height of its leave | Nobody could then rule that height out after a restart of all (by reasoning). |
| Sign the new field | Members of `e9cccf82` would refuse the signature. The link shows who sent it, and a liar could sign a lie. |
| Ask 79 peers, which would resist 39 colluders | It leaves WA1 open, where over a third restart. |
| Let 40 members with `risk-old-disks` free the rest | So would one, by accident, beside 39 that were cut off. Operators who drop the guard need 81, as before. |

## Why not the clock
The tempting rule lets a member vote if its height was not due when it started. With right clocks and one restore, that gives no second value. The trial's model found three ways in which it fails.
- Readers use a seal six minutes before its rounds, so a younger snapshot gives a second seal. Confirmed draws would then vanish, and locked files stay shut (argued).
- Clocks that are set back give two values.
- So does a second restore, with right clocks.

A guard on releasing shares is worse (argued). Restored members would seal a rival first, and nothing can unseal a block.

## What is impossible
- **Going on after a restart of all, whichever mirror is dead.** In one world the power failed, and mirror B stayed dead. In the other, mirror A stopped as the snapshots were taken, B served on, and all members were then restored. Disks, clocks and answers are the same.
- **Noticing that every mirror was restored too,** or a snapshot of a member's memory. Nobody who is asked remembers.
- **Stopping 39 colluders and three old disks with no wait.** M1 has the proof.

## What it costs
Before, a member whose mirrors were all down never voted. Now it votes after 20 s if 40 peers speak for its height, and liars, stale members and misled ones can add up to that.
A fork still takes 42 that collude or have old disks. An answer is 8 bytes longer.

## The mirrors have their chance first
At first the word of 40 gave leave at once, and we took that for a weakness only against liars. A tester forked it with no liar ([GU1](bugs/GU1-peers-outrun-a-sound-mirror.md)):
one member with a restored mirror, beside f that were cut off, freed members whose own mirrors were sound and a little slow. The model had given all members the same mirror, and so could not show this.

| option | verdict |
| --- | --- |
| 40 at once | It forks where `e9cccf82` does not (measured). |
| 40, always after 20 s | Every restart beside a dead mirror would cost 20 s, so a rolling restart could stop agreement (by reasoning). |
| 40, once each mirror has answered or failed once | A mirror that is still starting, or whose first request is lost, would count as dead (by reasoning). |
| 79 at once, and 40 after 20 s | One misled member would tip 39 liars and 39 stale ones. To ask 81 costs nothing within 39 faults (by reasoning). |
| **81 at once, and 40 after 20 s** | Chosen. If 81 speak falsely, they could fork without this member. With at most 39 faults, 81 are there to speak. |
| Count only peers whose leave came from peers | After a restart of all nobody has such leave, so UP3 would halt again (by reasoning). |

The wait is on the monotonic clock and only delays a vote, so it is not the rule that "Why not the clock" rejects. It begins when the member hears its peers, since its network may be down until then.
The figures under "The problem" are from before this wait. With it, WA1 and UP3 went on again (one run each).

These are measured on real processes, once each, on crowded cores. Seven members restarted with every mirror dead.

| restarts | all voted after |
| --- | --- |
| one by one, 1 s apart | 0.4 s |
| f together | 1.9 s |
| all but f + 1 together | 21.4 s |
| one by one, 1 s apart, beside f dead | 19.6 s |
| one by one through a handover, and then f more at once | 17.9 s |

These attempts gave no second value. Each had four members, of which one was cut off and kept its leave, and sound mirrors that were paused.
- Three went back to each of the last two heights before a handover showed in the lineage, after the next committee had made blocks. None voted in 28 s.
- Three went back, of which one ran `e9cccf82` and one had `risk-old-disks`. The stale one ran `e9cccf82` too. None voted in 28 s.
- Three went back one by one, 4 s apart. Their peers showed each its old votes, so all three lost their records, and agreement stopped for want of resumes, as it must.
  A second restore in that run proves little, since the mirrors were woken by mistake.

Delayed answers, restores before the seal, and committees that grow or shrink were only reasoned about. An answer is signed for one committee and one nonce, and stays true however late it comes.
Leave from peers shows that the next height was not even decided, so no old vote can complete its seal.

The test that replaced `TestAMemberSaysWhatItHasSeenDecidedOnlySinceItsStart` is stricter. With a member that tells of decisions while it waits, it failed in 3 runs of 3, and the old one in 1 of 3.
YG2's test had lost its limit of 25 s, and has it again.

With the wait, `TestGuard` passed 40 schedules, and its three planted flaws were still found. The scenarios `upgrade` and `restore-running` passed.
`handover-amnesia` and `rollback-record` first failed before any fault, on four cores that other tests kept full, and `TestOnlyAnOrderToStopEndsAServer` timed out in the same minutes. Without that load all three passed. That it was the cause is inferred.

## What was run
**The model** (`lab/model/guard.go`) allows any number of restores. It found no fork in 45,687 states of four members, with or without a mirror, or in 657,342 of five. It also holds at a handover, and beside a member with no guard or two of the earlier release.
Nine weakened rules each fork. One liar or one restored mirror forks it only without the wait for the mirrors, or if the sound ones do not answer. Its first form heard one peer at a time and counted restores, and took up to 2.5 million states for four members.
It takes a proof to be true, which holds only within the bound, and it leaves out restores before the seal.

**The simulation** (`TestGuard`) passed its first 64 schedules, with 576 crashes, 53 handovers and 48 restored quorums. Two planted flaws fork at seed 2: f peers, and answers from members that wait. Leave that ends at a handover halts at seed 4.
Its mirror never answers, so it tests neither G2 nor what the wait prevents, and it restores nobody around a handover.

**A first restore on real processes proved nothing.** The script read the height before the members had started, so the snapshots were of the newest block. The table has the second.

## What is left
The mirrors' half came later, as [guests](guests.md).

## The reasons for rule G1
- **G1. From peers.** It suffices that f + 1 [40] others *speak* for the height, unless a later block has been proved. A seal takes q notes of the next height, so one of them would know of it.
  But that one may lie, or have a false leave. So the mirrors have 20 s to prove such a block, from when q − 1 have answered. The member skips that wait if q speak, since those could decide the height without it.
  An answer speaks if neither its note nor its leave is of a later height, since an old record may lack notes up to its leave. One that tells of no leave, as from a member with no mirror or of an earlier release, must be proved (`order.answer.speaksFor`).
  Another committee seals a handover's block, so at that height the answers must speak for the one before.

If no mirror shows a block in those 20 s, one colluder or one false leave beside f members that were cut off gives a false leave. So the guard is no part of the bound.

## What the guard and the records cannot do
- **[The guard against old disks](../docs/PROTOCOL.md#leave-to-vote) stops only accidents.** A restored member stays out of a sealed height if one of its mirrors proves a later block within 20 s of its hearing its peers, unless 81 others would vote there anyway.
  After that, it can be misled if each of its [guests](../docs/OPERATING.md#guarding-against-old-disks) lies, stopped following before that block, or went back to a snapshot of its whole disk. A member with no list of guests can also be misled by emptied mirrors, if it knows no seal or their clocks were slow.
  It can also be misled by 40 members that collude, were cut off before that block, or were misled themselves, in any mix.
  So beside 39 that were cut off, one liar or one operator's stale mirror frees all whose mirrors are down.
- **After a restart of all, a dead, emptied or hostile guest holds up the members that list it,** until 40 others vote or its operators give it up. No rule can avoid that, since that guest may be the only one to have served the blocks that a restore took away.
- **One member's keys must not run on two machines,** and a machine's memory must not be restored from a snapshot. Such a member counts as a colluder.
- **Resuming is a risk that operators choose.** If more than 39 members lose their signing records during one vote, agreement stops until operators let some of them vote again.
  No program can check [whether that is safe](../docs/RUNBOOK.md#when-a-resume-is-safe), and three unsafe resumes are enough for a fork. So `resume` refuses that many, unless it is given `--risk-fork`.
- **With 39 members down, one more that loses its signing record [can stop agreement](../docs/PROTOCOL.md#what-still-stops-agreement-with-f-down).**
  In a committee of 4, 7 or 10 with f down, any lost record stops it.
- **If the honest quorum needs a slow disk, each colluder that proposes can waste two of its writes.** With syncs of 2 s, [about 20 in a row](bugs/SD1-colluders-beside-a-slow-disk.md) would use up the sealed rounds.
- **Colluders can [slow a member that is replacing a lost record](../docs/RUNBOOK.md#members-stay-without-records-while-blocks-are-agreed).**
  It then returns with the first block that holds its dealing, or that an honest maker makes with time to spare.
- **A block must survive on some disk.** If 42 honest members lose it during the vote, the beacon halts until
  [the operators act](../docs/RUNBOOK.md#the-block-that-was-being-voted-on-is-lost).
