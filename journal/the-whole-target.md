# The whole target at once

**The question for many machines.** 120 members in five regions serve 40,000 clients, 300,000 reads a second and 1,000 postmarked tickets a second, while 39 of them are faulty and mirrors die at the peak.
Is every answer right, is anything lost, and where does the time go? One machine cannot say: the load alone fills its 32 cores, and it has no distance.

It was played on two products. [The final one](#on-the-final-product) had no wrong answer and the same lag, but it lost reads, and more tickets. The rest of this page is about the earlier one.

**No answer was wrong, and no read or delivery was lost,** with 39 colluding and with 39 dead, of 136 million reads and 8.8 million deliveries. Tickets kept their p99, at 9.1 s.
After all mirrors crashed, every waiter was on time 3.4 and 3.5 s after their start, where 4 are required. **But there are two misses.**

- **48 of 452,592 tickets failed.** They were at three machines, and the first at each was of the crash. [The cause](#the-tickets-that-failed) is a buyer that asks only once.
- **Lag missed 95 ms at p50 and 130 at p99,** with 101 to 102 and 174 to 193 while all mirrors were up. The limit is about 100. Real clients beside the mirrors had a median of 88 to 92, so the rest is on the way to the crowd's machines, and in them.

The product was that of 68920fde, and the laboratory that of 74d5188f. Times are in ms, and are measured unless they are called calculated.

## The runs
There were 95 virtual machines with 365 EPYC cores, and the round trips between regions were the laboratory's, from 70 to 200 ms. Each region had these:

| machines | cores | each had |
| --- | --- | --- |
| 6 | 4 | four members |
| 1 | 8 | the busy mirror, which is first in 5 of 12 lists and gets as many of the reads |
| 7 | 3 | one other mirror |
| 5 | 4 | 1,600 waiters, 12,000 reads a second, and about five ticket offices with their buyers |

Each waiter kept a TLS stream from all eight mirrors of its region, and two real Go clients ran beside each mirror. All traffic went through tunnels on the same cores, with a round trip of 1 to 2 ms when idle.
The hosts took 2 to 7% of the mean machine, and 45% of the worst. Clocks were corrected every 2 s, and in one sample of 25 machines were off by at most 0.5 ms. Each list of hosts goes round the regions, and the busy mirrors' come first.

    tallylab bench --dir run --bin tallyglass --members 120 --uplink none --warmup 50s --sites 5 --hosts ... --mirrors 40 --mirror-hosts ... --load-hosts ... \
        --waiters 40000 --shipped --busy 1 --clients 2 --rate 300000 --connections 40000 --read-warmup 8s --tickets 1000 FLAGS
    tallylab bench --dir run --host HOST      # on each host
    tallylab bench report record-*.json

| run | flags | reads; deliveries, in millions | wrong | lost | tickets: p50, p99, in s | tickets failed |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | `--lookahead 166s --warmup 24s --read-warmup 4s --spells healthy=10`, and no `--connections` | 6.0; 0.4 | none | **1,210 reads** | 8.07, 9.05 | 0 of 20,112 |
| 1 | `--attack wrong-postmarks --spells healthy=45,mirrors=15,crash=25,healthy=30` | 77.4; 5.0 | none | none | 8.11, 9.12 | **9** of 258,593 |
| 2 | `--spells dead=30,dead+mirrors=10,dead+crash=25` | 58.2; 3.8 | none | none | 8.11, 9.13 | **39** of 193,999 |

So the benchmark fails all three. The colluders send no shares, sign slips wrongly, and are the silent maker and first 38 proposers of one height. At least 140 s stayed sealed in runs 1 and 2, which had the default lookahead.
Afterwards every honest member held every round, the 39 that had been dead too.

**Run 0 changed the load.** By default it has one connection for each 100 reads a second, and each carries one read at a time. A read took 5 ms through the tunnels, so in the burst the connections were all in use.
The read p99 was 1,704, of which 1,655 was a queue in the load, and 1,159 of the lost reads never left it. The later runs give each of the 40,000 clients a connection for its reads. They send the same reads, and mirrors hold 37,000 more connections.
We stopped a first start of run 1 in its warm-up, to make that change.

## The result
Mirrors are killed 10 ms before a round is due, just as the burst of reads begins. *Some* are the five busy ones. *All* are started again a second later. *Calm* leaves out the periods in which the host took 5% of a load's machine, about a third.

| spell | rounds | limit | lag: p50, p99, max | calm p99 | read: p50, p99 | every waiter on time |
| --- | --- | --- | --- | --- | --- | --- |
| run 0: healthy | 10 | 76 | 77, 133, 418 | 135 | 5.3, 1,704 | |
| 39 colluding | 45 | 98 | **102, 191,** 565 | 172 | 6.3, **158** | |
| and some mirrors die | 15 | 100 | 114, 231, 504 | 211 | 7.3, 434 | |
| and all crash | 25 | | 106, 2,785, 4,522 | | 7.2, 1,671 | 3.4 s |
| 39 colluding, afterwards | 30 | 100 | **102, 193,** 541 | 160 | 6.4, **193** | |
| 39 dead | 30 | 100 | **101, 174,** 483 | 141 | 6.1, 74 | |
| and some mirrors die | 10 | 101 | 111, 221, 422 | 195 | 6.8, 219 | |
| and all crash | 25 | | 102, 2,621, 4,588 | | 6.3, 1,622 | 3.5 s |

A crash touched two rounds. The last mirror served the first of them at 1.5 s, half of the waiters had it at 2.3 s, and the last at 4.6. The slowest real client had it at 4.1 s in both runs, so its longest gap was 6.1 s.
That is within the 5 s that P32 allows from a mirror's having the round. The slowest read of either run took 4.8 s.

## Where the time goes
The limit is the quickest that any round reached the worst mirror's store, plus the CPU time of its first copies over its cores. With 39 faulty, distance alone is 85 of it (calculated). **The p99 is just within twice the limit, and 2.2 to 2.3 times it while mirrors are dead.**
A phase has when half, 90% and the last had finished in the median round, and in brackets the last of any round.

| | 39 colluding | and some mirrors die | 39 dead | and some mirrors die |
| --- | --- | --- | --- | --- |
| lag p99; the limit | 191; 98 | 231; 100 | 174; 100 | 221; 101 |
| members: released | 0, 1, 6 (24) | 0, 1, 12 (41) | 0, 1, 4 (7) | 0, 0, 4 (6) |
| members: arrived | 74, 89, 100 (121) | 75, 89, 120 (176) | 73, 88, 92 (109) | 73, 88, 92 (100) |
| members: stored | 79, 94, 126 (167) | 80, 96, 146 (329) | 77, 93, 105 (124) | 77, 92, 100 (123) |
| mirrors: arrived | 78, 92, 96 (136) | 78, 93, 99 (124) | 77, 92, 96 (120) | 77, 92, 101 (140) |
| mirrors: stored | 80, 96, 104 (151) | 81, 98, 110 (133) | 79, 94, 105 (169) | 80, 95, 106 (152) |
| mirrors: served | 86, 103, 117 (164) | 88, 107, 128 (158) | 85, 102, 118 (191) | 87, 104, 119 (175) |
| waiters: in the socket | 98, 120, 260 (459) | 108, 172, 324 (487) | 96, 121, 217 (467) | 106, 170, 274 (373) |
| waiters: verified | 102, 128, 299 (565) | 113, 176, 356 (504) | 101, 125, 238 (483) | 110, 174, 295 (422) |

Each leg has its mean over the quickest 90% of the ways to a mirror's readers, and in brackets that over the slowest 10%. Colluders' notes are not read, so a way through one counts as waiting.

| leg | 39 colluding | and some mirrors die | 39 dead | and some mirrors die |
| --- | --- | --- | --- | --- |
| waiting: for the timer and the shares | 68.5 (85.7) | 69.9 (98.4) | 65.1 (84.1) | 65.0 (83.6) |
| computing: member and mirror | 2.0 (3.1) | 2.2 (3.0) | 3.0 (3.5) | 3.3 (3.8) |
| disk: the member | 0.7 (1.2) | 0.6 (1.0) | 1.2 (1.2) | 1.2 (1.5) |
| sending: to the mirror | 1.0 (3.4) | 1.1 (5.4) | 1.7 (4.4) | 2.0 (6.7) |
| disk: the mirror | 2.0 (5.8) | 2.3 (5.1) | 1.8 (5.1) | 2.1 (4.3) |
| sending: to its readers | 4.1 (5.5) | 4.7 (5.8) | 4.0 (6.3) | 4.5 (6.3) |
| waiting: for a core or a lock | 2.9 (6.6) | 3.3 (6.3) | 2.9 (7.0) | 2.9 (6.5) |
| computing, sending, disk, waiting, in % | 3, 6, 3, 88 | 3, 7, 3, 87 | 4, 7, 4, 85 | 4, 8, 4, 84 |
| the last mirror: waited for others; was a slower machine | 37; 8 of 45 | 12; 3 of 15 | 22; 8 of 30 | 8; 2 of 10 |

**Why the last were last**
1. **The last mirror mostly waited for shares,** in the farthest region. Otherwise it lost its time in its sync or its broadcast, mostly on the same few machines.
2. **The long tail begins after the mirrors have written.** They had all served by 118 in the median round, and the last waiter's socket had the round at 217 to 260. Between the two lie only the kernels, the tunnels and the hosts.
   With 39 dead, the p99 at the 25 machines of the load went from 103 to 252. With colluders the two worst had 250 and 295, and their hosts took 32 and 45% of them. Those that lost under 3% had 103 to 174, by their region.
3. **While the busy mirror is dead, its waiters get each round by their second rank,** which a mirror sends later. That is the 50 ms more at the 90%.

| machines, in run 1 | busy, with what the host took | the product's cores, or the load's | the tunnel's |
| --- | --- | --- | --- |
| members | 23% | 0.1 for each member | 0.17 |
| a busy mirror | 28% | 0.58 | 0.60 |
| another mirror | 43% | 0.27 | 0.35 |
| the load | 49% | 0.64, without the offices | 0.52 |

All 40 mirrors took 12 to 13 cores together, and none over 205 MiB. A member took 171 to 209 ms of CPU a round, two thirds of it for postmarks.

## The tickets that failed
A buyer checks a postmark against a current round that most mirrors confirm, and [asks only once](bugs/PM2-buyer-asks-only-once.md). A mirror that has just started answers 503 until it has caught up. So a buyer who asks just then gets `ErrUnavailable`, and can ask again.
The load's buyers do not, and such a ticket counts as failed. No wrong result was given. We did not change the wait, since a ticket closes within seconds. Only 13 of 27,188 slips missed their round.

## Failures and wrong guesses
- **We expected the crash to lose reads,** as it loses millions on one machine. With cores of its own, the load lost none.
- **The load left its last three rounds out of its totals** on a machine whose clock had been set back by a hair, since it then thought that it had been interrupted. The totals above so have 126 of run 1's 129 rounds, and 94 of run 2's 97.
  The spells' rows and the reads have them all. The load now goes by whether its sleep was cut short.
- The report called the colluders' rounds "a fault" where a mirror had them from a colluder. The table counts those seven and three as waiting for others.

**Not tried:** repeats, a cap on members' uplinks, lost packets, TypeScript clients, and attacks other than `wrong-postmarks`. No client was far from its mirrors.

## On the final product
Runs 3 and 4 repeat runs 1 and 2 at `a698c894`, whose product is that of `cef68ca0`. They had the same flags, on new machines of the same sizes. Each was played once, and **the benchmark fails both.**

| run | reads; deliveries, in millions | wrong | deliveries missed | reads lost | tickets: p50, p99, in s | tickets failed |
| --- | --- | --- | --- | --- | --- | --- |
| 3: 39 colluding | 77.4; 5.2 | none | none | **105,308** | 8.11, 9.14 | **152** of 258,233 |
| 4: 39 dead | 58.2; 3.9 | none | none | none | 8.11, 9.42 | **160** of 194,240 |

| spell | rounds | limit | lag: p50, p99, max | calm p99 | read: p50, p99 | every waiter on time |
| --- | --- | --- | --- | --- | --- | --- |
| 39 colluding | 45 | 101 | **100, 199,** 598 | 174 | 6.0, **5,308** | |
| and some mirrors die | 15 | 97 | 108, 199, 467 | 188 | 6.0, 4,522 | |
| and all crash | 25 | | 101, 2,687, 5,046 | | 6.2, 5,964 | **4.3 s** |
| 39 colluding, afterwards | 30 | 98 | **99, 184,** 623 | 137 | 5.8, **6,226** | |
| 39 dead | 30 | 99 | **99, 195,** 598 | 170 | 5.7, **934** | |
| and some mirrors die | 10 | 97 | 108, 199, 434 | 186 | 6.1, 672 | |
| and all crash | 25 | | 101, 2,785, 4,653 | | 6.0, 3,899 | 3.6 s |

**One machine of the load had 60% of its time taken by its host, in both runs.** It carried 4% of the clients, which is enough to set a p99. Every lost read was its own, and never left it, for want of a free connection.
It was also the last to be on time after the crash of run 3, where the next took 3.5 s. We neither replaced it nor played again, and the figures above include it.

| the load's machines, in run 3; in run 4 | that one | the other 24 |
| --- | --- | --- |
| the host took | 60%; 60% | at most 6%; 13% |
| lag p99, in the median round | 287; 295 | 91 to 164; 93 to 178 |
| read p99, in the median round | 5,636; 1,262 | 21 to 115; 22 to 103 |

So the lag's target is missed without that machine too. **The tickets are not its doing.** They failed at five other machines, and the first failure at each was [a buyer who asked only once](bugs/PM2-buyer-asks-only-once.md).
They are 312 of 452,473, where the earlier runs had 48. Why they are more is not known. Of 27,161 slips, 36 missed their round.
At least 140 s stayed sealed, and afterwards every honest member held every round. Real clients had a median lag of 90 and 85, and a longest gap of 6.1 and 5.9 s. The mirrors took 12 to 13 cores, and none over 213 MiB.

### Where its time goes
The limit, the phases and the legs are counted [as above](#where-the-time-goes). **The p99 is twice the limit.**

| | 39 colluding | and some mirrors die | 39 dead | and some mirrors die |
| --- | --- | --- | --- | --- |
| lag p99; the limit | 199; 101 | 199; 97 | 195; 99 | 199; 97 |
| members: released | 0, 0, 3 (14) | 0, 0, 2 (20) | 0, 0, 2 (7) | 0, 0, 2 (5) |
| members: arrived | 73, 88, 92 (132) | 74, 88, 91 (109) | 72, 87, 89 (92) | 72, 87, 89 (90) |
| members: stored | 78, 92, 106 (160) | 78, 92, 103 (131) | 77, 91, 94 (97) | 76, 91, 93 (98) |
| mirrors: arrived | 76, 92, 94 (105) | 76, 92, 94 (108) | 76, 91, 94 (105) | 77, 92, 93 (105) |
| mirrors: stored | 79, 94, 100 (113) | 79, 95, 98 (113) | 79, 94, 98 (157) | 79, 95, 98 (112) |
| mirrors: served | 86, 101, 117 (134) | 87, 103, 108 (129) | 85, 102, 112 (213) | 88, 103, 108 (128) |
| waiters: in the socket | 96, 124, 279 (582) | 102, 164, 287 (455) | 95, 118, 283 (533) | 102, 164, 258 (418) |
| waiters: verified | 100, 129, 348 (598) | 108, 170, 356 (467) | 99, 123, 332 (598) | 108, 170, 303 (434) |

| leg | 39 colluding | and some mirrors die | 39 dead | and some mirrors die |
| --- | --- | --- | --- | --- |
| waiting: for the timer and the shares | 68.1 (88.7) | 67.9 (87.0) | 64.4 (85.8) | 64.6 (86.0) |
| computing: member and mirror | 1.9 (2.5) | 2.2 (2.9) | 3.2 (3.6) | 3.4 (4.0) |
| disk: the member | 0.4 (0.7) | 0.5 (0.8) | 1.0 (1.2) | 1.0 (1.1) |
| sending: to the mirror | 0.6 (1.6) | 0.8 (2.6) | 1.6 (2.7) | 1.7 (2.8) |
| disk: the mirror | 1.5 (2.8) | 1.7 (2.5) | 1.5 (2.9) | 1.7 (2.7) |
| sending: to its readers | 4.2 (5.8) | 4.6 (5.5) | 4.1 (5.5) | 4.5 (5.4) |
| waiting: for a core or a lock | 2.8 (6.2) | 3.1 (4.9) | 2.9 (6.1) | 3.0 (5.2) |
| computing, sending, disk, waiting, in % | 2, 6, 2, 89 | 3, 7, 3, 88 | 4, 7, 3, 86 | 4, 8, 3, 85 |

**Why the last were last.** In all 100 of these rounds the last mirror had waited for others: in 98 for the shares or for a colluder, and in two for its upstream's sending. It was 20 to 31 behind the middle one, but for those two.
The long tail still begins after the mirrors have written. They had all served by 117 in the median round, and the last waiter's socket had the round at 258 to 287. That is about the p99 of the starved machine.
