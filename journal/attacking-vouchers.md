# Attacking an agreement whose order is left to chance

When blocks [left consensus](vouched-headers.md), the laboratory's attackers lost their subjects: there were no previews or
relays left to spoil, and nobody knew beforehand who would propose. Compiled against the new messages they would all have
passed, by keeping silent. All figures are measured, at 7 members unless stated.

## Putting colluders first
| option | verdict |
| --- | --- |
| wait for a bad order | a run of k colluders has a chance under 3^-k, so it never comes at 120 |
| choose the colluders once the cue is known | they would have to turn traitor in the moment when the height starts |
| rig the order in members that the laboratory builds | chosen. It costs the product one function in `member.Config`, and no switch |

A member has one place, so a colluder is an early maker or an early proposer. Each scenario names its splits, one for each height.
The schedule promises to survive the worst height, and not the worst at every height. At 120 that lasts nearly four
blocks, so attacks that waste every turn are rigged at every seventh height. At 7 they are rigged at every height.

One run of `hidden-voucher` at 120, on a machine that was saturated 72% of the time, shows that the rigging bites. With 39 colluders as
the first makers, the height took 33 s. With one as maker and 38 as silent proposers it took 182 s of the 224 that the schedule allows,
and was decided in turn 38, the first honest one.

## What an attacker needs now
- **A second value.** The slowest turn needs prevotes that differ. A made-up decoy used to do that, but a proposal without a valid
  value is now ignored. Colluders can swap one of their own vouches in a voucher for another, which gives a second valid value
  for the same block. So one colluder abstains when they vouch. Two different *blocks* take a colluding maker that keeps its voucher
  secret until an honest maker has one too.
- **Its own sense of time.** A colluder's process starts to vote as soon as it has made a voucher, long before anybody else. So the tricks
  go by what honest members send a proposer: their value before the first turn, and the ticket before each later one.

## Striking in the middle
Votes used to start by the clock. They now start when a voucher is ready, and on one machine they are over in a few milliseconds, which
a reading of metrics can miss. So scripts watch the files that a member writes before it speaks, and try the next height if the
watched member has already decided. Of 41 strikes, 8 found that member with a value, 10 after its prevote and 23 after its precommit. None missed.

## Can they fail?
| planted in the product | scenario | result |
| --- | --- | --- |
| a poll settles for 2f answers | `amnesia-fork` | two values for one round, at 7 and at 9 members. `lab/scripts/weakened-poll.sh` repeats this in CI |
| members vouch on a roll that lacks their token | `false-rolls` | caught |
| members do not check a block's shares | `bad-proposals` | caught |
| a maker writes only one roll | `unsigned-tokens` | caught: the height never ends |
| no tickets | `hurried` | **not caught**: the honest turn still decides. Probably the repair that begins after a second brings the others up well within the proposal's timeout |

For the fork, colluders go back to a copy of their disks, and tell every poll that they have noted nothing.
The rebuilt members then have exactly 2f low answers, one too few. At first the product's own code told that lie,
but [it did not always](checking-the-changed-tests.md).

## Wrong guesses
- That the checker's promises all hold in the fork scenario. A wiped member that hears only a quorum which is behind gives an old round
  as its latest, and denies later ones. It cannot know better, and more than 2f members are faulty then. Those members are excused from that one
  promise until 10 s after the repair. Their values are still compared with everybody's.
- That no honest member ever votes twice. One that its operator resumes may, at that height, and `all-records-lost` showed it once it
  really struck during the votes. What it cast before the resume is no longer held against it. Its signatures on headers still are.
- That `live-damage` gave members different seals to lose. It stepped by epochs, and a seal covers a block. Once blocks grew, all five
  running members lost the same one, and none could repair it while the other two were down.
