# M1: One old disk, two empty ones and 39 colluders gave a round two values

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAsManyOldDisksAsTheCommitteeAllowsForCannotFork`, `TestOldAndResumedRecordsDoNotBringALostOneBack`, `TestOldDisks`, `TestOldDisksWithinTheBound`, `TestAProofFromTooFewAnswersEndsWithItsCommittee`, `TestAQuorumOnOldDisksAsksItsMirrorBeforeItVotes`, `TestTheMirrorsChanceBeginsWhenTheMemberHearsItsPeers`, `TestNoFailureOfItsServersLetsAMemberVote` and `TestRestoredMembersDoNotVoteWhileTheirMirrorIsDown`. What is left is impossible for any design, and `TestNoNumberOfOldDisksForksMembersThatHaveNoMirror` is expected to fail

The promise check found it too, as R1. It is fixed as far as any design allows: beside f colluders, n − 3f − 1 old disks are now harmless, with any number of empty ones.
That is two at 120 members, and none at 4, 7 or 10.

## How it showed
39 members were down while the rest published round 61. Then 39 others went down, the colluders and one honest member went back to copies of their folders, two more lost
their disks, and the first 39 returned. Honest members served two values for round 61, and `tallyglass verify` accepted both.

## The cause
A record was believed as soon as q − 1 members had failed to show a later vote. It then told others' polls that it had noted nothing, and the poll's 2f + 1 answers had no slack.
So one old disk let every empty one vote a second time. The model and the simulation could not find this, since both left out the old records that nobody can prove old.

## The fix
[Rules 18 to 20](../../docs/PROTOCOL.md#coming-back) have it in full.
- Every record is *unproved* at every start, until its member has passed the poll that a member without a record must pass. It may vote meanwhile, but says so in its answers,
  and each poll leaves n − 3f − 1 such answers out. So nobody without a record votes twice, and a fork takes 2q − n colluders, old disks and resumes at one height.
- A proof lasts into the next committee only if q − 1 others have signed answers for this one. A first draft counted any q − 1 replies, and members that have moved on reply too.
  Thieves of a retired committee could then have had an old record called proved.
- A member whose operator has named mirrors takes their newest block before it votes. That catches a whole quorum that is restored by accident, which needs no colluder.
  It waits only 20 s for a mirror, or one mirror could stop the beacon. So it is a guard against accidents, and no part of the bound. It is off unless `restore-from` is set.
  A review broke its first form, whose 20 s ran from the start: members that were up 27 s before their network forked. The wait now begins when the member hears its peers, and the mirror is tried every 2 s until it ends.
- `genesis`, `motion`, `status` and `resume` say how many old disks the committee allows for.

## Why no design can do better
Let k = n − 3f, which is 3 at 120 members. Split the members into A, B and C, with f in each, and K, with the other k.

- In the first world, A is cut off while B, C and K decide a block and publish its rounds. Then B is cut off, K is restored to its disks from before, and C colludes by going back likewise. A returns.
- In the second world, B is dead and nobody colludes. Before that block is begun, all the others restart.

A, C and K are a quorum. In both worlds they hold the same bytes and send the same messages, and B is silent, so no rule can tell the worlds apart. A timer does not help, since the attacker can wait.
In the second world only f are faulty, so the brief demands a new block. In the first that block is a fork, since its dealings are new. So a design either forks with k old disks beside f colluders, or halts
for ever after a restart of all with f dead. Only something outside the members' disks can tell: a counter in hardware, a mirror that is trusted, or an operator.

Let some of K have empty disks in both worlds, and the same holds. This fix therefore halts where fewer than q members have records, and some of those have just started.

## What it cost
- The wire version rose to 11, so all members had to upgrade at once.
- Agreement now stops, where it went on before, if just 80 of the members that are up have records and two of those have just started, or 79 and one. A restart of all with 40 records lost is such a case.
  It always takes more than f members down or empty, and the status names the resumes that end it. A review showed this at 6 members. The model cannot, since it asks for progress only with at most f faulty.
- Each start writes the record once more. A member whose mirror is down votes 20 s later.
- It did not keep a member with an old disk from signing a second ballot. [M6](M6-second-ballot.md) is about that.

## What was run
From outside, each member was a process, and the colluders ran a build that answers every poll with "proved, and nothing noted", and never gives its record up.

| members | old and empty disks | before the fix (023d439) | after |
| --- | --- | --- | --- |
| 6, one colluding | 1 and 2 | forked in 5 of 5 | safe in 5 of 5 |
| 6, one colluding | 0 and 3, the control | safe | safe |
| 6, one colluding | 2 and 1 | safe, so this run shows little | safe |
| 6, one colluding | 3 and 0, beyond the bound | forked | forked, as the argument says |
| 120, 39 colluding | 1 and 2 | forked in the tester's run | safe in 1 of 1 |

`TestOldDisks` found a fork in 5 of its first 60 schedules on 023d439, and passes the first 200 now. Two planted flaws put the bug back, and it finds both at seed 5.
The model holds for 5 members with one old disk and for 6 with two, and forks with one more. It also shows that to doubt one answer fewer forks, and that to doubt one more strands a member.
It lacks one step of the product: a proof is also carried to the record of renewed keys. That is safe by argument alone, since the process began before those keys had a seat.
A review played 21 random splits at 6 members with a lying colluder, and found no fork within the bound.
Without the wait for the mirror, the test of that fails with "round 25 has two forms". The review's case, with the network down for 27 s, was played again on real members and was safe.

## The guard is on by default
A review of bd7d54a found the proof sound, and the default not. A quorum on one host's snapshots is an ordinary accident. The guard against it was off unless `restore-from` was set,
and a mirror that was down for 20 s turned it off. The test of the bound also passed when the fork happened.

| option | verdict |
| --- | --- |
| After a start, wait for all n members | All may have been restored, and f dead ones would halt the chain after a power cut. |
| Only `setup member` asks for a mirror | Upgraded members, and settings written by hand, would stay unguarded. |
| Wait for every named mirror, or for over half | The mirrors of 39 faulty operators could keep honest members out. |
| **Refuse to start with no mirror, and wait for one to answer** | Chosen. `risk-old-disks` refuses the guard in so many words. It does nothing while a mirror is named. |

The 20 s for the other mirrors now run from the first answer. `setup` warns of a member that would not start, and `doctor` fails it, and names the mirrors that do not answer.
A devnet refuses the guard, since its mirrors lie in its members' folder.

**Cost.** Every operator must name mirrors before upgrading, and a new chain needs one for its first block. A restarted member whose mirrors are all down abstains, though it sends its shares.
A chain for draws takes three commands, and not two.

**What is left.** A mirror that was restored too, or lies, or [went down between the snapshots and the halt](XK4-mirror-vouches-for-old-disks.md), and is the only one to answer, lets its member vote. So the guide says to name none that could be restored with the member.

**On real processes.** Four members went back to snapshots while their mirror was cut off. With the old wait of 20 s, round 32 got a second value. Now none votes until the mirror is back.

**This made P24 weaker,** which now has that condition: we chose a halt over two values. Most fault scenarios, and most of the promise check, start from a devnet, and so still play their restarts with the guard off.

## Peers can lift the guard too
Since [peers give leave](../leave-to-vote.md), a member whose mirrors show nothing for 20 s takes the word of f + 1. Liars, members that were cut off and misled members add up to that.
`TestOneMisledMemberBesideStaleOnesFreesNobodyWhoseMirrorIsDown` is expected to fail. At `e9cccf82` those members would have waited for their mirrors, and also halted after an ordinary power cut.
