# Running version 2 at full size

## The problem
Version 2 was built and tested at 4 to 13 members, where everything is cheap. The promises are made for 120. So every scenario was run at 120 members
on 8 cores, with uplinks of 100 Mbit/s, while the code was still changing. [The results](results/earlier.md) have the last runs. This page keeps the failures before them.
[The timings that changed](vouched-headers.md) are told with the design.

## Scenarios that failed at 120
Each figure was measured, in one run.

| scenario | what failed | what we did |
| --- | --- | --- |
| several | A height's folder was removed while a value was being saved in it, which ended the process. | [The ordering removes the folder itself](attacking-version-2.md). |
| `false-rolls` | The height was never decided. After that was mended, rounds were up to 3.29 s late, on a machine that the attackers' own flood saturated for 60% of the time. | A member signs only a few rolls a wave for each maker. |
| `stalled-amnesia` | After every member had restarted, rounds resumed in 16.7, 15.5 and 17.1 s. The limit is 15 s. | Shares that left before a link was up are now sent when it comes up. It then took 14.4 s. |
| `restore-running` | Rounds resumed in 15.3, 21.4 and 17.0 s, against the same limit. | The same change applies. |
| `worst-order` | With a lookahead of 354 s, the second rigged height emptied the buffer, and rounds stopped for 26 s. | The lookahead became 376 s. The next run passed with 46 s to spare, though its slowest height took 270 s where the schedule allows for 256. |
| `worst-order`, later | On a slower machine, the ordinary heights between the two rigged ones took 24 to 82 s each, and won back too little. The buffer was dry for 91 s. | The lookahead became 572 s. That alone moved the rigged heights further apart, [as a review noticed](checking-the-changed-tests.md), so the scenario now keeps its old spacing. |
| `different-blocks` | It rigs two heights in a row. They took 211 and 190 s, and rounds stopped for 27 s. | The same change applies. |
| `long-halt`, later | After a backlog of 70 rounds came a gap of 6.07 s. The next round was paced, and each member counted the pace from its own opening of the last. The median member opened that one 5 s after the first. | The pace counts from when a round had its shares. A review then showed that false shares could fake that moment and spend the whole reserve in a halt, so it counts only while rounds are opening. |
| `split` | A backlog of 21 rounds cleared at 7.7 a second, where 10 are required. | Nothing was changed for it. |
| `wipe-waves` | One member took 13.8 s to vote again, and the scenario let it pass. Another run failed because the scenario demanded a block sooner than one can be made. | [The scenario was corrected and reviewed](checking-the-changed-tests.md), and now enforces the 10 s. |
| `bad-dealings`, `bad-proposals`, `long-halt` | Each failed on the first build, whose turns and lookahead were shorter. | Each passed after the timings had changed. |

The longer lookahead gave the tests' chains new hashes, and so new random values. One of the bias controls then gave 0.59 over its 140 rounds, which does not clearly
pass 0.55. Over 1,400 rounds it gave 0.70, so the attacker was sound and the sample too small. The unit test now takes 420 rounds, against the same bound.
A review found that this would let a weaker attacker pass, so it also demands the 0.634 that 140 rounds needed.

## The last four failures
At `0e19c3f`, four scenarios failed at 120 members and two could not be finished. We put them all down to a crowded machine. Two were flaws of the product.

- **Pacing fed itself.** When sealed rounds run short, members open overdue rounds only every 3 s, to make them last. In `everything` the rigged height ate into the
  reserve, and one round then came a period late. From there on every round was overdue and therefore paced, so the lag grew to 57 and 78 s although 112 s of sealed
  rounds were always in hand. Pacing now starts only after a delay that the lookahead's slack does not cover (`schedule.Schedule.PaceAfter`, 64 s). The worst lag
  fell to 3.49 s, which still failed.
- **A restore fetched the wrong end first.** In `restore-running`, members asked for the newest shares first, while the next round needed the oldest. That left a
  gap of 6.1 s. They now fetch the unopened epochs in order.

The rest was the machine, and it went when [opening](quiet-members.md) and [checking](cheaper-arithmetic.md) became cheaper. These are single runs on 8 cores.

| scenario | at `0e19c3f` | at `11c5aee` |
| --- | --- | --- |
| `everything` | gaps of 5.85 s, and rounds 78 s late | a gap of 2.59 s, and 0.79 s late |
| `restore-running` | a gap of 8.7 s | 2.37 s |
| `long-halt` | the backlog cleared at 7.7 rounds a second | 14 |
| `rollback` | a round just over 3 s late | 0.34 s |
| `worst-order --regions` | stopped unfinished, twice | passed, with a gap of 2.30 s, and 254 s still sealed at the lowest |
| `rebuilt-then-killed` | stopped unfinished | passed, with a gap of 2.19 s |
| 120 members on 4 cores | gaps of 4.6 and 5.2 s | 2.3 and 2.5 s |

One thing remains unexplained. In an earlier `worst-order`, ordinary heights under the flood took 19 to 48 s on one machine and 58 to 102 s on another, which wins back nothing of a
block's 60 s. We have not seen that since.

## What the outside checker found
`lab/check/blackbox` was written from the documents alone, by somebody who had not written the product. It never saw a wrong value or a lost round. It did find three flaws.

- A mirror that started from an old backup gave an old round as the latest, for a few milliseconds.
- When every member had lost its data and one had been restored, empty members opened old rounds together, and served them as the latest for about 0.1 s.
  A member that starts empty now waits until it is on schedule, or has seemed to be caught up for a second. That is a delay and not a proof: no member can know
  what a silent one holds. Our first form of it let colluders restart the second for ever, by being first with each new round.
- At 120 members, while others were being rebuilt, untouched members served a round up to 9.35 s late. They prepared epochs at a low priority, and the busy machine never got to it.
  An epoch that is not ready in time is now prepared at the usual priority. The next run had no late round. The one after it had 24 in 35,644 checks, of up to 7.0 s,
  again at the start of an epoch while 39 members were being rebuilt on the same 8 cores.

## 120 members on 4 cores
No delivery was ever missed, but the machine is saturated while a block is checked. These are all the runs of 120 rounds since `e455743`, with the lookahead at 376 s.

| time to fill the buffer | longest gap in each run |
| --- | --- |
| 180 s, which leaves the machine still sealing when the measurement begins | 4.54, 6.06, 4.10 and 3.40 s. Two more runs ended at once, because a member took over 3 s to give its metrics. |
| the default, 276 s | 4.63 and 5.23 s |

## 240 members, of which 79 attack
The colluders played `everything`, and each uplink was capped at 100 Mbit/s. With 79 faulty, every one of the other 161 is needed for every round, so the slowest machine sets the pace.

| machines | result |
| --- | --- |
| 6, of 8 cores each | They were starved. One height was still undecided in turn 11, and rounds were late. We stopped the run. |
| 20, of 8 cores each (`9cd7039`) | In 15 minutes, all 449 rounds were unique, verifiable, gap-free and not early. **The 5 s was broken:** the longest gap was 7.6 s, and the worst lag 14.2 s. |

In the second run, the late rounds began ten minutes in. The members' logs name whose shares were missing, and 101 of 124 such mentions at one machine were of members on two others.
Those two were virtual machines that had lost about a fifth of their busy time to their hosts. A third had lost as much and was hardly mentioned, so this is a likely cause and not a proved one.
