# Faults: the earlier runs

*This page describes version 1, at commits from `5e24c89` to `d9099da`; [the results](../../docs/RESULTS.md) describe later versions.*

These came before [the last runs of version 1](faults.md), and are kept so that no failure is dropped. That page
explains the terms, and lists the bugs that were found. All figures are measured, and times are in seconds.

## 120 members on 8 cores, the second pass
Commit `d9099da`, seed 1, each run once. Each scenario had a quiet machine of **8 cores** for all its 120 members, which
is a fifteenth of a core each. So the settings were `--cap 1 --timeout 4s`, with `--lookahead 3m`, or 8m where 39
proposers fail in a row. That is a third of the default block, and a shorter buffer.

Scenarios that strike during a block's votes were played a second time, with `--at-preview`.

| scenario | outcome | longest gap | coming back, or lag under attack | at the preview: outcome, gap |
| --- | --- | --- | --- | --- |
| `kill` | kept | 2.16 | rejoined in 4.18 | kept, 2.16 |
| `kill-proposers` | kept | 2.42 |  | |
| `pause` | kept | 2.15 | rejoined in 1.52 | |
| `halt` | kept | 2.13 | resumed in 0.85, cleared 85 rounds/s | kept, 2.08 |
| `long-halt` | kept | 4.06 | resumed in 0.83, cleared 19 rounds/s | |
| `backlog` | kept | 2.24 | resumed in 0.42, cleared 36 rounds/s | |
| `kill-all` | **failed** | 2.18 | resumed in 10.01, cleared 9 rounds/s | kept, 2.29 |
| `mid-preview` | kept | 2.21 | resumed in 7.40, rejoined in 4.53 | |
| `bare-quorum` | kept | 2.10 | resumed in 0.79 | kept, 2.40 |
| `partition` | kept | 2.28 | rejoined in 1.74 | kept, 2.08 |
| `split` | kept | 2.12 | resumed in 1.02, cleared 48 rounds/s | kept, 2.07 |
| `one-way` | kept | 2.27 | rejoined in 2.20 | kept, 2.12 |
| `regions` | kept | 2.18 | rejoined in 5.90 | |
| `flap` | kept | 2.20 | rejoined in 2.32 | |
| `reset-all` | kept | 2.11 | resumed in 4.64 | kept, 2.30 |
| `wipe` | kept | 2.20 | rejoined in 6.50 | kept, 2.39 |
| `wipe-record` | kept | 2.18 | rejoined in 5.02 | kept, 2.74 |
| `rollback` | kept | 2.71 | rejoined in 7.55 | kept, 2.28 |
| `rollback-record` | kept | 2.52 | rejoined in 6.36 | kept, 2.47 |
| `truncate` | kept | 2.37 | rejoined in 9.36 | kept, 2.61 |
| `truncate-record` | kept | 2.43 | rejoined in 6.57 | kept, 2.44 |
| `corrupt` | kept | 2.27 | rejoined in 7.16 | kept, 3.09 |
| `corrupt-record` | kept | 2.82 | rejoined in 7.57 | kept, 2.47 |
| `stalled-wipe` | kept | 2.13 | resumed in 2.04, rejoined in 12.64 | kept, 2.11 |
| `stalled-amnesia` | kept | 2.17 | resumed in 11.01, rejoined in 2.84 | kept, 2.16 |
| `full-disk` | kept | 2.18 | rejoined in 1.79 | |
| `slow-disk` | kept | 2.10 | rejoined in 0.32 | |
| `failing-disk` | kept | 2.11 | rejoined in 3.56 | kept, 2.29 |
| `power-cut` | kept | 2.12 | resumed in 7.85, cleared 30 rounds/s | kept, 2.24 |
| `fast-clocks` | kept | 2.16 |  | |
| `wrong-clocks` | kept | 2.10 | rejoined in 1.07 | |
| `slow-clocks` | kept | 2.30 |  | |
| `bad-dealings` | kept | 2.34 | lag p99 0.665, slowest height 227 | |
| `bad-shares` | kept | 2.23 | lag p99 0.880 | |
| `early-shares` | kept | 2.18 | lag p99 0.489 | |
| `bad-signatures` | kept | 2.16 | lag p99 0.555, slowest height 5 | |
| `bad-proposals` | kept | 2.48 | lag p99 0.856, slowest height 240 | |
| `bad-previews` | kept | 2.31 | lag p99 0.890, slowest height 252 | |
| `double-votes` | kept | 2.52 | lag p99 0.852, slowest height 3 | |
| `split-brain` | kept | 2.35 | lag p99 0.675, slowest height 12 | |
| `hidden-polka` | kept | 2.19 | lag p99 0.741, slowest height 13 | |
| `false-history` | kept | 2.15 | rejoined in 1.19, lag p99 0.251 | |
| `flood` | kept | 2.18 | lag p99 0.602, slowest height 23 | |
| `garbage` | kept | 2.29 | lag p99 0.796, slowest height 26 | |
| `everything` | **failed** | 44.59 | slowest height 464 | |
| `mixture` | kept | 2.19 | rejoined in 3.46 | kept, 2.21 |

`bad-previews` was first run by mistake with the 3m lookahead, which 39 proposers in a row outlast, and stalled for 132 s.
At `4c1e2a4`, before the preview, all 44 scenarios of that time passed on these machines.

A backlog's clock starts at its first round, which may come with nine others. So the rate flatters short backlogs;
`backlog`, with 64 rounds, is the fairest.

At 7 members all 47 scenarios passed, `just-in-time` included, and so did the eight that CI plays again at the preview.

### Its two failures
Both have [since been fixed](faults.md#the-last-two-failures).
Both failures are at 120 members on 8 cores. To see whether the preview caused them, each was then run on several machines
at once, with and without it. These are all the runs since [the polls were cut](../message-cost.md), and failures are in bold.

| | without the preview | with it |
| --- | --- | --- |
| `everything`: the attacked height, which must end within 420 | 362, 371 and 389; later 407, **426**, **486** | **465**, **460**, **481**, **501** |
| the same on 8 cores of a busy machine | **456**, **448**, **458** | |
| `kill-all`: the backlog's rounds a second, which must be 10 | 232 and 60; later 15, **8.8**, 36, **2.7** | **8.9**, 30, 54, 17, and one not timed |

Both fail with or without it, and the same machines were slower later in the day. But `everything` never passed with the preview,
and these few runs cannot rule out that it costs something there. Its stalls lasted from 6 to 80 s.

The run at 2.7 also had a gap of 5.4 s.

## 120 members on 8 cores, the first pass
Commit `199d43e` (`8100441` for `kill`, `halt`, `power-cut` and `wipe-record`), seed 1, each run once. Each scenario had
a quiet machine of **8 cores** for all its 120 members, which is a fifteenth of a core each. So the settings were
`--cap 1 --timeout 4s`, with `--lookahead 3m`, or 8m where 39 proposers fail in a row. That is a third of the default
block, and a shorter buffer. Every promise about values was kept in all of them.

| scenario | outcome | longest gap | coming back, or lag under attack |
| --- | --- | --- | --- |
| `kill` | kept | 2.33 | rejoined 6.90 |
| `kill-proposers` | kept | 2.95 |  |
| `pause` | kept | 2.14 | rejoined 2.85 |
| `halt` | kept | 2.09 | resumed 0.55, cleared 22 rounds/s |
| `long-halt` | **failed**: rounds 5 to 30 cleared at 5.8 a second | 4.65 | resumed 2.48, cleared 6 rounds/s |
| `kill-all` | kept | 2.23 | resumed 12.01, cleared 940 rounds/s |
| `bare-quorum` | kept | 2.34 | resumed 0.55 |
| `partition` | kept | 2.35 | rejoined 1.78 |
| `split` | **failed**: rounds 35 to 55 cleared at 8.4 a second | 2.46 | resumed 2.76, cleared 8 rounds/s |
| `one-way` | kept | 2.43 | rejoined 3.12 |
| `regions` | kept | 2.25 | rejoined 8.43 |
| `flap` | kept | 2.16 | rejoined 1.14 |
| `reset-all` | kept | 2.10 | resumed 3.21 |
| `wipe` | kept | 2.88 | rejoined 12.07 |
| `wipe-record` | kept | 2.19 | rejoined 9.06 |
| `rollback` | kept | 2.82 | rejoined 8.35 |
| `rollback-record` | kept | 2.30 | rejoined 11.03 |
| `truncate` | kept | 2.42 | rejoined 10.86 |
| `truncate-record` | kept | 2.27 | rejoined 11.09 |
| `corrupt` | kept | 2.21 | rejoined 37.10 |
| `corrupt-record` | kept | 2.44 | rejoined 31.94 |
| `stalled-wipe` | kept | 2.31 | resumed 1.11, rejoined 16.36 |
| `stalled-amnesia` | **failed**: no new round within 15s of the repair | 2.23 | resumed 20.80, rejoined 1.98 |
| `full-disk` | kept | 2.22 | rejoined 1.84 |
| `slow-disk` | kept | 2.18 | rejoined 0.34 |
| `failing-disk` | kept | 2.17 | rejoined 5.42 |
| `power-cut` | kept | 2.73 | resumed 14.77, cleared 73 rounds/s |
| `fast-clocks` | kept | 2.28 |  |
| `wrong-clocks` | kept | 2.09 | rejoined 1.90 |
| `slow-clocks` | kept | 2.61 |  |
| `bad-dealings` | kept | 2.58 | lag p99 0.93, slowest height 253 |
| `bad-shares` | kept | 2.19 | lag p99 1.03 |
| `early-shares` | kept | 2.11 | lag p99 0.41 |
| `bad-signatures` | kept | 2.14 | lag p99 0.41, slowest height 8 |
| `bad-proposals` | kept | 2.56 | lag p99 0.79, slowest height 237 |
| `double-votes` | kept | 2.44 | lag p99 1.16, slowest height 10 |
| `split-brain` | kept | 2.49 | lag p99 0.91, slowest height 256 |
| `hidden-polka` | kept | 2.28 | lag p99 1.20, slowest height 13 |
| `false-history` | kept | 2.14 | rejoined 2.08; lag p99 0.39 |
| `flood` | kept | 2.18 | lag p99 0.85, slowest height 29 |
| `garbage` | kept | 2.57 | lag p99 1.16, slowest height 27 |
| `everything` | **failed**: the buffer ran dry | 96.3 | turns took 13, and the schedule allows 10; stopped at turn 38 of 40 |
| `mixture` | kept | 2.20 | rejoined 3.64 |

[Three have since been fixed, and `everything` eased](../message-cost.md). The guess that follows was mostly wrong. They looked like want of CPU. Opening a round costs a member about 4 ms, so 8 cores cannot pass 16 rounds a
second, and 120 members that start together spend 6 s on checking the genesis (calculated). On 40 machines, below, like
faults were well inside the limits, but these four were not repeated with more cores. `everything` shows a real weakness:
no timeout bounds a block's check, so members that are slow enough use up the lookahead's 30% of slack.

At 7 members, all 44 scenarios passed at `6b59e9d`, on a quiet machine of 32 cores.

### The worst proposer schedule, at real timeouts
Commit `199d43e`, default settings, on 20 machines of 4 cores. Members 36 to 74 played `just-in-time` from round 4.
**This run is incomplete.** Its machines were removed by mistake two minutes before two lookaheads were up, and the clients'
record went with them. What remains is one honest member's metrics, read after 15 minutes of attack:

- The height that met all 39 colluders took 311 s. The schedule allows 380.
- The sealed buffer never fell under 182 s, and was full again 51 s after that height. Four more heights were certified.
- The member held round 464, which was the newest due.

So gaps and lag under this attack are not shown for two lookaheads. It has [since been repeated](faults.md#the-worst-proposer-schedule-at-real-timeouts).

## 120 members on 40 machines
Commit `8a0460a`, `--cap 1` (a block a minute), three members on each virtual machine of 3 cores. Clients were on
another, with 2,000 reads a second on the mirror. One chain ran for 494 rounds and 716,901 recorded reads,
through all of these in turn (`tallylab record`, then `tallylab check`). **Every promise that was tested was
kept**, and at the end all 121 servers gave every round again.

| fault | longest gap | worst lag | coming back |
| --- | --- | --- | --- |
| 39 lose power for 55 s | 2.05 | 0.06 | serving in 2.0 |
| 39 are cut off for 70 s | 2.01 | 0.06 | serving in 1.5 |
| 39 are cut off one way for 25 s | 2.01 | 0.06 | serving in 1.4 |
| 39 disks do 10 operations a second, for 65 s | 2.00 | 0.05 | serving in 1.6 |
| 39 clocks go an hour ahead, then an hour behind | 2.01 | 0.05 | serving in 0.6 |
| a split of 78 and 42, for 60 s | halted | | a round in 0.5, then 24 a second |
| all lose power; 39 start first, and serve history without a quorum | halted | | a round in 2.0, then 70 a second |
| *from here on, round trips take 200 to 400 ms, and some links lose 1%* | | | |
| all lose power, three times, for 5 to 30 s | halted | | a round in 3.6, 3.5 and 3.6 |
| 39 lose power, and the disks of 78 of the rest do 100 operations a second | 2.07 | 0.26 | |
| those 39 return with empty disks | 2.00 | 0.23 | serving in 4.5 |

The power cuts dropped unsynced writes. None of them fell in the middle of a block, and signatures were not
recorded here: `power-cut` below covers both. The load's own reads failed whenever its one mirror had no power.

## 120 members on one machine
Seed 1, on 32 cores that other experiments were using too. Those marked * have the default settings; the rest have
`--cap 1 --lookahead 3m --timeout 4s`. Runs at `cdfa09a` and `7342894` had raw blocks, and only the recorded clients for load.

| scenario | commit | outcome | longest gap | coming back |
| --- | --- | --- | --- | --- |
| `kill-proposers` * | `cdfa09a` | kept | 2.6 | the height with 39 dead proposers took 232 |
| `kill-all` * | `cdfa09a` | kept | 2.4 | a round in 14.0 |
| `halt` * | `cdfa09a` | **failed** | 2.3 | a round in 2.0, then 9.1 a second |
| `kill` | `7342894` | kept | 3.8 | serving in 3.9 |
| `pause` | `7342894` | kept | 2.2 | serving in 0.9 |
| `wipe` | `7342894` | kept | 3.1 | serving in 5.3 |
| `partition` | `7342894` | kept | 2.5 | serving in 4.4 |
| `split` | `7342894` | **failed** | 4.7 | a round in 3.3, then 9.2 a second |
| `kill`, `split`, `regions`, `one-way` | `18fcd4e` | **failed** | | round 1 was never sealed, at a load of up to 1,480 (bug F1) |
| `flap` | `18fcd4e` | kept | 2.5 | serving in 5.6 |
| `reset-all` | `18fcd4e` | kept | 2.3 | a round in 4.1 |
| `regions` | `ab3a590` | kept | 2.3 | serving in 9.4 |
| `split` | `ab3a590` | kept | 2.1 | a round in 1.9, then 14 a second |
| `fast-clocks` | `9e60bc5` | kept | 2.1 | no honest share left early |
| `power-cut` | `9e60bc5` | kept | 2.1 | a round in 5.8, then 26 a second |
| `kill`, as in CI | `7c8ffe9` | kept | 2.3 | serving in 2.1 |
| `rollback`, `truncate`, `corrupt` | `9e60bc5` | stopped by hand | | their scripts ran through on one chain, but the record was never judged |

The next ran while the machine mostly had no idle core, and 500 to 2,000 threads were waiting for one. In the
first three it also ran out of memory for two minutes, through another process. They show that values stay right,
and little about time.

| scenarios, in turn on one chain | commit | what failed |
| --- | --- | --- |
| `halt`, `kill`, `bare-quorum`, `wipe-record`, `corrupt-record`, `long-halt` | `5818d40` | gaps of 86 and 14 with no memory; after `long-halt`, gaps of 10.0, 5.1 and 5.4; backlogs at 7.4 and 2.4 a second |
| `split`, `regions`, `one-way`, `stalled-wipe`, `stalled-amnesia`, `wrong-clocks`, `slow-clocks`, `mixture` | `5818d40` | a gap of 64 and six unanswered reads with no memory; a round 17.7 after restarting all; a garbled member needed over 60 (bug F3), which ended `mixture` |
| `power-cut` | `5818d40` | a round 31 after the second cut; after the third, a member had not started in 15 |
| `full-disk`, `slow-disk` | `9e60bc5` | a gap of 6.9; after writes hung for 30, 28 of the 39 needed over 10, so `failing-disk` was not reached |

## 7 members
Commit `e7fe2fa`, seed 3, 16 clusters at once.

| scenario | what happens | outcome | longest gap | coming back |
| --- | --- | --- | --- | --- |
| `kill` | f members crash in the middle of a block, and come back | kept | 2.1 | rejoined 0.6 |
| `kill-proposers` | the f members that propose next crash | kept | 2.1 |  |
| `pause` | f members stand still for 30 s, across the start of a block | kept | 2.1 | rejoined 0.4 |
| `halt` | f + 1 crash in the middle of a block; one returns, and exactly a quorum goes on | kept | 4.1 | resumed 0.4 |
| `long-halt` | f + 1 stand still until nothing sealed is left | kept | 2.1 | resumed 0.3 |
| `kill-all` | every member crashes at once: as a round opens, then in the middle of a block | kept | 2.1 | resumed 1.0 |
| `bare-quorum` | with f down, those that are all needed crash one by one in the middle of blocks | kept | 2.1 | resumed 1.5 |
| `partition` | f members are cut off in the middle of a block | kept | 2.1 | rejoined 1.3 |
| `split` | no side has a quorum: one short of it, then halves | kept | 2.1 | resumed 0.4 |
| `one-way` | of f members, half hear but are not heard, and half the reverse | kept | 2.1 | rejoined 0.3 |
| `regions` | links take up to 200 ms and lose 1%, and f members crash | kept | 2.1 | rejoined 1.5 |
| `flap` | f members' links go down one by one, come up in another order, and are reset | kept | 2.3 | rejoined 0.6 |
| `reset-all` | every connection breaks at once, in the middle of a block | kept | 2.1 | resumed 2.7 |
| `wipe` | f members come back with empty disks | kept | 2.1 | rejoined 1.6 |
| `wipe-record` | the same, and without their signing records | kept | 2.1 | rejoined 1.7 |
| `rollback` | f members come back with old disks | kept | 2.1 | rejoined 1.8 |
| `rollback-record` | the same, and with old signing records | kept | 2.1 | rejoined 1.0 |
| `truncate` | f members come back with files cut short | kept | 2.1 | rejoined 1.8 |
| `truncate-record` | the same, their signing records too | kept | 2.1 | rejoined 1.8 |
| `corrupt` | f members come back with bits flipped in their files | kept | 2.0 | rejoined 1.7 |
| `corrupt-record` | the same, in their signing records too | kept | 2.1 | rejoined 1.7 |
| `stalled-wipe` | all crash in the middle of a block, and a bare quorum returns with f empty disks among it | kept | 2.1 | resumed 2.0, rejoined 7.4 |
| `stalled-amnesia` | all crash in the middle of a block, and f return with neither disks nor records | kept | 2.1 | resumed 1.4, rejoined 1.0 |
| `full-disk` | f members' disks fill up, and are freed after a block | kept | 2.0 | rejoined 0.4 |
| `slow-disk` | f members' writes hang for seconds at a time, then for 30 s | kept | 2.1 | rejoined 0.1 |
| `failing-disk` | f members' disks give errors under them, and are back after a reboot | kept | 2.0 | rejoined 0.7 |
| `power-cut` | every member loses power at once, and all that it had not synced | kept | 2.3 | resumed 1.0 |
| `fast-clocks` | the attacker runs f members' clocks ahead, by a round and then by an hour | kept | 2.0 |  |
| `wrong-clocks` | f clocks jump by up to an hour either way, and are then put right | kept | 2.0 | rejoined 0.3 |
| `slow-clocks` | f members are down, and a few of the bare quorum have clocks a second slow | kept | 2.0 |  |
| `bad-dealings` | f colluders deal wrongly, late, to some only, or differently to each, and cut their own turns short | kept | 2.0 |  |
| `bad-shares` | f colluders withhold their shares, and one more each round starts to send wrong ones | kept | 2.1 |  |
| `early-shares` | f colluders publish their shares eight rounds early, and ask for the others' | kept | 2.1 |  |
| `bad-signatures` | f colluders sign headers wrongly, or rightly for one member only | kept | 2.1 |  |
| `bad-proposals` | f colluders propose and vote for invalid, thin and stale blocks, and relay wrong ones | kept | 2.0 |  |
| `double-votes` | f colluders vote every way at once, and forge votes and quorums | kept | 2.1 |  |
| `split-brain` | f colluders give two sides two valid blocks, and lie to the side that is left behind | kept | 2.1 |  |
| `hidden-polka` | f colluders lock members on blocks that the next proposer has not heard of | kept | 2.1 |  |
| `just-in-time` | f colluders propose one after another, as slowly as can be, for two lookaheads | kept | 2.0 |  |
| `false-history` | f colluders lie about heights, blocks and rounds to a member that has lost its disk and record | kept | 2.1 | rejoined 0.7 |
| `flood` | f colluders send two members the costliest messages there are, when it hurts most | kept | 2.1 |  |
| `garbage` | f colluders send two members mutated messages, noise and idle connections | kept | 2.1 |  |
| `everything` | f colluders propose just in time, and deal, sign, relay, share and claim wrongly | kept | 2.1 |  |
| `mixture` | waves of random faults, each on f new victims, in changing weather | kept | 2.1 | rejoined 3.3 |

These are all the passes over the small scenarios. Every failure was one of time.

| commit | seeds | kept | failed | note |
| --- | --- | --- | --- | --- |
| `5e24c89` | 1 | 24 | 5 | round 1 was late: the warm-up took no account of 28 other clusters |
| `cdfa09a` | 1 | 29 | 0 | |
| `2a264f1` | 1 to 3 | 87 | 44 | a load of up to 1,800, and then no memory; one run was stopped |
| `d09f7aa` | 1 to 3 | 118 | 14 | 13 were late with round 1 (bug F1), and one after a halt (bug F2) |
| `e7fe2fa` | 1 and 2 | 25 | 63 | up to 2,000 threads waiting for a core and 500 for the disk; processes took over 10 s to start |

## Byzantine members

f members run `lab/chaos/byzantine` with real keys and links. From round 4 they attack, and also withhold all honest help,
so exactly a quorum is left (`false-history` still helps, since it takes an honest member down). Every figure is
measured, with default parameters. Lag is from a round's due time until a reader has it from an honest member or the
mirror, without verifying it. [The journal](../attacking-the-members.md) has the reasoning.

**No run gave two values, an early value, a conflicting signature or a panic. The runs at 120 members in this section
came before [the first pass on 8 cores](#120-members-on-8-cores-the-first-pass).** They shared 32 cores with two to four other clusters of 120, and most failed on time.

### At 4, 7 and 40 members
All 13 passed at 4 (seed 1), at 7 (seeds 1 and 2) and at 40 (seed 1). One more batch at 7 failed before any attack
began: at a load average of 1,300 its processes took up to 9 s to start.

| scenario | the colluders | at 40: slowest height (the schedule's worst is 63 s) | lag p99 |
| --- | --- | --- | --- |
| `bad-dealings` | deal wrongly, late, selectively or twice, and answer first | 31 s | 0.28 s |
| `bad-shares` | withhold shares; one more lies each round; offer false openings | | 0.48 s |
| `early-shares` | publish shares eight rounds early | | 0.28 s |
| `bad-signatures` | sign headers wrongly, or for one member only | 4 s | 0.29 s |
| `bad-proposals` | propose and vote for invalid and thin blocks; relay wrong ones | 29 s | 0.30 s |
| `double-votes` | vote every way; forge votes and quorums | 2 s | 0.28 s |
| `split-brain` | give two sides two valid blocks; lie to the side left behind | 7 s | 0.42 s |
| `hidden-polka` | lock members behind the next proposer's back | 6 s | 0.42 s |
| `just-in-time` | adjacent; each proposes a new block as late as it can, for two lookaheads | **81 s: 0.3 s of buffer was left** | 1.78 s |
| `false-history` | lie to a member that has lost its disk and record | | 0.41 s |
| `flood` | send two members the costliest messages | 6 s | 0.25 s |
| `garbage` | send two members mutants, noise and idle connections (they held 98 MB and 783 descriptors) | 4 s | 0.26 s |
| `everything` | just in time, with bad dealings, shares, signatures, relays and claims | 52 s | 0.29 s |

To see that the scenarios can fail, one check at a time was taken out of the product, for nine of them. All nine
notice; `garbage` had to be sharpened first.

### At 120 members: every run, in order, all with seed 1

| scenario | median load average | outcome | lag p99 |
| --- | --- | --- | --- |
| `bad-dealings`, an early form, raw blocks | 480 | passed | 1.6 s |
| `just-in-time`, a weaker form that repeats one block | 280, at most 1,780 | ran two lookaheads: 716 rounds, longest gap 4.5 s, slowest height 364 s, 130 s of buffer left. **Failed**: 4 rounds were over 3 s late | 3.7 s |
| `bad-shares` | 180 | passed | 1.5 s |
| `bad-shares`, `flood`, `split-brain`, `hidden-polka` | 390 to 1,240 | stopped by hand: they starved the next run | |
| `just-in-time` | 280, at most 1,410 | **failed**: near turn 31 of 40 when the 494 s allowed ran out | 1.1 s |
| `just-in-time`, after fix 12 | 870 | stopped: another program took all memory, and the machine stood still for 66 s | |
| `just-in-time` | 630 | **failed**: at turn 39 of 40 when the 494 s ran out. Until then the longest gap was 3.6 s | 0.58 s |
| `bad-shares` | 600 | **failed**: a gap of 5.3 s. Found bug 13 | missed |
| `flood` | 1,500 | **failed** before the attack began: nothing was sealed by round 1 | |
| `garbage` | 1,090 | **stalled**, and stopped by hand: attacked before its buffer was full, with height 4 meeting the colluders' turns | missed |
| `hidden-polka` | 1,060 | stopped by hand at turn 15 | 1.8 s |
| `bad-shares`, after fix 13 | 1,020 | **failed**: a gap of 5.4 s | 6.2 s |
| `flood` | 1,320 | stopped by hand while warming up | |

In the last `just-in-time` run the 81 honest members needed 2.2 to 13.6 s (median 4.9) to check each block. One
core takes 0.6 s, and the schedule runs out at about 5 s. That points at the machine, and
[the later run](#the-worst-proposer-schedule-at-real-timeouts) agrees. A longer `--lookahead` buys more slack.
