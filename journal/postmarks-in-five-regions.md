# Postmarks on real machines

**The question for many machines.** 120 uneven organisers sell 1,000 tickets a second, at 120 members in five regions, over several blocks. Is the p99 from submission to a verified result within 10 s
in health, with 39 dead and with 39 colluding, and within 12 s for listed organisers in a flood? Does the rounds' lag p99 rise by more than 10%? Does the spike's unexplained 19.5 s come back?
[One machine](postmarks.md#results) cannot say: its members queue for the same cores, and its imitated distance leaves them quiet where real distance keeps them active.

**The p99 was 9.04 to 9.06 s in all four cases, and no answer was wrong.** The 19.5 s did not come back: the slowest of 1.06 million results took 10.08 s.
**But the lag's p99 missed.** It rose by 20% in health and by 27% with 39 dead, where 10% are allowed. These runs cannot tell why, but [three repeats](#the-repeats) in health found no rise.
**And the first run with colluders halted,** since we had cut the lookahead to save time. With the default one, no ticket failed.

Figures are measured, on 8d1478b5, unless they are called calculated.

## The runs
Thirty virtual machines of 4 cores had four members each. Ten more had two mirrors each, and a tenth of the offices and their buyers. Each mirror had four verifying clients, and there was no other load.
The round trips were the laboratory's, from 70 to 200 ms. Traffic went through tunnels on the same cores, and such machines differ in speed by up to a factor of 2.
Clocks were corrected every 2 s, and were off by 0.7 ms at p99 and 5.3 at most.

    tallylab bench --dir run --bin tallyglass --members 120 --uplink none --sites 5 --hosts ... --mirrors 20 --mirror-hosts ... \
        --lookahead 166s --warmup 24s --rounds 90 FLAGS       # run 7: no --lookahead, --warmup 50s --rounds 180
    tallylab bench --dir run --host HOST                      # on each host
    tallylab bench report record-*.json

Each run was a new chain, and these are all that were made. Under an attack, all members run the laboratory's build of the product. Times are in s.

| run | flags | required p99 | order to result: p50, p99, max | to the ticket: p99, max | tickets failed | slips missed | blocks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `--tickets 1000` | 10 | 8.06, 9.04, 9.14 | 2.38, 2.67 | 0 of 180,107 | 0 of 10,856 | 3 |
| 2 | none | | | | | | 3 |
| 3 | `--tickets 1000 --down 39` | 10 | 8.08, 9.06, 9.16 | 2.57, 3.29 | 0 of 179,466 | 0 of 10,843 | 3 |
| 4 | `--tickets 1000 --attack wrong-postmarks` | 10 | 8.19, **never** | **never** | **19,093** of 180,185 | **1,560** of 11,218 | 1 |
| 5 | `--tickets 1000 --slip-flood 400` | 12 | 8.06, 9.04, 9.11 | 2.29, 2.80 | 0 of 180,033 | 0 of 10,846 | 3 |
| 6 | `--down 39` | | | | | | 3 |
| 7 | as 4, with the default lookahead | 10 | 8.09, 9.06, 9.16 | 2.62, 3.62 | 0 of 360,275 | 0 of 21,573 | 6 |

The limit for the p99 is 9 s less a hundredth of a period, plus the lag (calculated): an order waits up to 2 s for its cut, and the cut is 7 s before its round. So the format takes 99% of the time, and the goal of 5 s stays missed.
In the flood, the stranger got 47,504 postmarks for 113,917 slips.

## The halt in run 4
`--attack` also makes the colluders the first maker and the first 38 proposers of one height, and these ones keep silent. In run 7 that height took about 180 s.
A lookahead of 166 s leaves it 106, and each member warns at its start that under 382 s is not covered. So round 91 was not sealed in time, and the last nine rounds never came.
Slips need a sealed round, so the offices stopped selling. The 161,092 tickets that got a result had a p99 of 9.06 s, and the slowest took 10.08.

Run 7 changed the lookahead to the default, and was long enough to hold the whole height and the catching up. At least 140 s stayed sealed. We did not run the short lookahead without tickets, so its halt there is only calculated.
**Never shorten the lookahead for a run with `--attack` that outlasts the buffer.** The earlier runs of 12 rounds ended too soon to show this.

## The lag, and the hosts
Lag is in ms, at verifying clients. *Stolen* is the share of the cores that the machines' hosts took, and *busy* includes it. Each has the mean, and then the worst machine.

| run | lag: p50, p90, p99, max | p99 against no tickets | stolen, % | at the worst mirror | busy, % | a member's CPU a round, ms | its KB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2: healthy, no tickets | 56.2, 77.1, 97.9, 128 | | 3.6, 22 | 9.5 | 10, 32 | 55 | 53 |
| 1: healthy | 55.6, 82.8, 117.1, 162 | **+20%** | 4.2, 28 | 28 | 17, 40 | 158 | 86 |
| 5: the flood | 56.4, 75.3, 87.7, 120 | -10% | 5.7, 43 | 13 | 41, 90 | 590 | 220 |
| 6: dead, no tickets | 81.7, 97.1, 104.5, 133 | | 2.7, 18 | 4.9 | 8, 28 | 67 | 48 |
| 3: dead | 83.6, 101.0, 132.4, 170 | **+27%** | 6.8, 36 | 28 | 18, 52 | 187 | 79 |
| 7: colluding | 83.1, 100.0, 118.7, 173 | **+14%** on run 6 | 5.2, 40 | 12 | 19, 57 | 193 | 170 |
| 4: colluding, halted | 93.0, never | | 7.9, 44 | 28 | 23, 64 | 193 | 158 |

Run 7 took the time of the repeats, and of the colluders' own run without tickets. They send no shares, so run 6 stands in for that. Before its halt, run 4 had 89.1, 107.0, 135.5 and 196.

- **The medians moved by 2% at most.** A p99 rests on 72 deliveries, which is nine rounds at one machine.
- **The p99 follows the worst mirror's host.** In runs 1 and 3 one machine lost 28%, and its clients' p99 was 148 and 161. In run 5 it lost 13%, and had 111.
- **The flood is the best sign that postmarks are not the cause.** Members worked ten times as much as with no tickets, and the p99 was the lowest of all.
- **It is no proof.** Every run with tickets had more stolen than its partner, and a machine that wakes more often may be robbed more. Rounds with and without tickets should take turns in one run, or the machines should be real ones.

## Where the time goes
These are the servers' own notes, in ms. The hardware's limit is the quickest that any round reached the worst mirror's store, plus its readers' CPU time. A phase has when half, 90% and the last had finished in the median round, and in brackets the last of any round.

| run | 2: none | 1: healthy | 5: flood | 6: dead, none | 3: dead | 7: colluding |
| --- | --- | --- | --- | --- | --- | --- |
| lag p99; the hardware's limit | 98; 70 | 117; 69 | 88; 69 | 104; 92 | 132; 94 | 119; 92 |
| members: released | 0, 2, 13 (57) | 0, 2, 11 (45) | 0, 2, 15 (36) | 0, 0, 5 (26) | 0, 1, 7 (60) | 0, 1, 7 (32) |
| members: arrived | 47, 66, 75 (146) | 46, 65, 74 (165) | 46, 64, 73 (153) | 72, 87, 92 (123) | 72, 88, 99 (140) | 74, 89, 96 (142) |
| members: stored | 54, 71, 109 (186) | 53, 71, 100 (200) | 52, 70, 105 (163) | 76, 91, 114 (174) | 77, 94, 129 (210) | 79, 94, 121 (193) |
| mirrors: arrived | 49, 69, 70 (90) | 49, 69, 74 (99) | 48, 68, 68 (91) | 76, 91, 91 (106) | 76, 91, 94 (121) | 77, 92, 92 (108) |
| mirrors: stored | 52, 72, 79 (114) | 51, 74, 90 (130) | 51, 70, 73 (112) | 78, 93, 95 (121) | 79, 94, 106 (160) | 79, 95, 99 (159) |
| clients: verified | 55, 76, 86 (128) | 55, 80, 100 (162) | 56, 75, 80 (120) | 82, 97, 100 (133) | 83, 98, 117 (170) | 83, 100, 106 (173) |

Each leg has its mean over the quickest 90% of the ways to a mirror's readers, and in brackets that over the slowest 10%. Colluders' notes are not read, so a way through one counts as waiting.

| leg | 2: none | 1: healthy | 5: flood | 6: dead, none | 3: dead | 7: colluding |
| --- | --- | --- | --- | --- | --- | --- |
| waiting: for the timer and the shares | 46.7 (64.4) | 46.3 (64.1) | 46.0 (63.3) | 64.6 (85.3) | 65.0 (85.2) | 68.7 (87.9) |
| computing: member and mirror | 2.8 (3.1) | 2.8 (3.2) | 2.8 (3.0) | 2.8 (2.8) | 2.8 (3.2) | 1.8 (2.1) |
| disk: the member | 1.4 (1.6) | 1.4 (1.7) | 1.3 (1.4) | 1.3 (1.3) | 1.3 (1.5) | 0.4 (0.6) |
| sending: to the mirror | 1.8 (3.2) | 1.7 (5.3) | 1.7 (2.3) | 1.4 (2.6) | 1.7 (5.6) | 0.6 (1.5) |
| disk: the mirror | 2.4 (7.4) | 2.4 (14.2) | 2.2 (4.9) | 2.0 (3.8) | 2.2 (10.2) | 2.5 (9.0) |
| sending: to its readers | 0.5 (0.7) | 0.6 (0.9) | 0.6 (0.7) | 0.4 (0.7) | 0.5 (0.8) | 0.6 (0.8) |
| waiting: for a core or a lock | 0.0 (0.4) | 0.0 (1.1) | 0.0 (0.1) | 0.0 (0.0) | 0.0 (0.8) | 0.0 (0.5) |
| computing, sending, disk, waiting, in % | 5, 4, 7, 84 | 5, 4, 7, 84 | 5, 4, 6, 84 | 4, 3, 5, 89 | 4, 3, 5, 88 | 2, 2, 4, 92 |
| rounds in which the last was a slower machine | 4 of 90 | 21 of 90 | 1 of 90 | 4 of 90 | 20 of 90 | 19 of 180 |

Tickets added nothing to the wait for shares. The slow tenth lost its time in the mirror's sync and on the hop to it, which both include any wait for a core. The offices keep their files on the mirrors' disks here, which may add to that.

## What was not tried
Repeats with faulty members, lost packets, `bad-postmarks`, and a flood together with faults. The dead and the flood had the short lookahead only.
The spike's 19.5 s is still unexplained. It ran on five shared cores, and here each member had one.

## The repeats
**The question.** Do 1,000 tickets a second raise the lag's p99 by more than 10%, or was it the hosts? This plan was committed before the runs.

Six healthy runs of 60 rounds take turns on the same 40 machines, laid out as above: without tickets, with, and so on three times. None is dropped or repeated.

1. The figure is the lag p99 at verifying clients. The rise is the median of the three runs with tickets over the median of the three without. The limit is met if that is at most 10%.
2. The rise is called real only if all three runs with tickets are above all three without, which chance does once in twenty.
3. Each pair's ratio, the p50 and what the hosts took are reported beside it. They explain, and do not change the verdict.

**The p99 fell by 1.5%, from 79.6 to 78.4 ms, so the limit is met and no rise is real.** The product was that of 68920fde, on new machines. No answer was wrong, and none of 359,928 tickets failed.

    tallylab bench --dir run --bin tallyglass --members 120 --uplink none --sites 5 --hosts ... --mirrors 20 --mirror-hosts ... \
        --lookahead 166s --warmup 24s --rounds 60    # and with --tickets 1000

| run | tickets | lag: p50, p99, max | p99 against the run before | stolen, %: mean, worst, worst mirror | a member's CPU a round, ms | order to result: p99, max, in s |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | none | 54.9, 79.6, 86 | | 1.9, 14, 1.5 | 52 | |
| 9 | 1,000 a second | 54.7, 77.4, 90 | -3% | 2.4, 26, 5.2 | 152 | 9.04, 9.09 |
| 10 | none | 54.8, 76.3, 95 | | 1.4, 7, 3.1 | 51 | |
| 11 | 1,000 a second | 55.9, 78.4, 204 | +3% | 1.1, 7, 3.3 | 149 | 9.04, 9.19 |
| 12 | none | 57.3, 95.7, 124 | | 1.4, 21, 21 | 49 | |
| 13 | 1,000 a second | 56.2, 79.9, 128 | -17% | 1.0, 6, 6.5 | 150 | 9.04, 9.10 |

The one high p99 had no tickets, and is the one run in which a host took a fifth of a mirror's machine. Runs 1 and 3 had such a machine too, which bears the suspicion out. We saw no sign that tickets make a host take more.
The goal of no rise at all cannot be told from noise, which is about 3%. The worst single delivery was later with tickets in all three pairs. The rises with 39 dead and 39 colluding were not repeated.
