# Speed, measured

*This page describes version 1, at commits from `2a264f1` to `64769f4`; [the results](../../docs/RESULTS.md) describe later versions.*

120 members and a period of 2 s, at commit `d9099da`, unless it says otherwise. Every answer was verified, and none was wrong.
"One machine" is 32 virtual EPYC cores with nothing else on them. `lab/scripts/speed.sh` repeats those runs.

| measure | target | result | |
| --- | --- | --- | --- |
| until a node serves the round, p99 over 5 min, healthy | 150 ms | 117, 83 and 92 ms | met |
| the same with 39 down | 150 ms | 68 ms | met |
| delivery lag under the full load, one machine: p99 | 250 ms | 195, 197 and 197 ms (at `3d620ca`); 242 with 39 down | met |
| the same: p99.9 | 1 s | 240 to 246 ms; 279 with 39 down | met |
| the same across regions, p99 (at `d25230a`) | 500 ms | 217 to 283 ms by site; up to 401 with 39 down | met |
| the same under the worst attack, p99 | 1 s | 475 ms, in one run, in which [the attack probably fell short](#under-the-full-read-load) | met, on that evidence |
| a machine with members and a mirror dies at peak | 5 s | the slowest client waited 3.87 s | met |
| CPU a node a round | 40 ms; aim for 20 | [36 to 37 ms](#the-cpu-figure) on a busy host, at `64769f4` | met; not the aim |
| memory | 200 MB, flat | 67 to 71 MiB [over an hour](promises.md#the-hour), at `64769f4` | met |
| sent to peers, a node a round | 250 KB; aim for 100 | 29 KB, at `64769f4` | met |
| the shortest period | 200 ms | 150 ms | met |

## Against the baseline

`baseline` and `9c40dcf` ran alternately, three times each, in the order shown. The baseline's window was 90 rounds with one
block in it, and the other's 150 with two, which counts a little against the newer one.

| | baseline | `9c40dcf` |
| --- | --- | --- |
| CPU a node a round, ms | 53, 56, 57 | 35, 35, 38 |
| lag at nodes, p50, ms | 40, 41, 44 | 40, 41, 44 |
| p99 | 135, 237, 261 | 127, 136, 209 |
| the worst | 887, 1,110, 1,023 | 303, 267, 454 |
| lag at verifying clients, p99 | 140, 160, 184 | 130, 145, 149 |
| sent, KB | 34 | 26 |
| memory, MiB | 100 | 77 |

The gain is in CPU and in the worst round. The usual round is no faster, and the ranges of p99 overlap. The host was taking more time from the
machine as the runs went on, most of all in the last.

What changed: [mixed blocks](../raw-or-mixed.md), and [epoch work at low priority and fewer idle
wake-ups](../epoch-work.md). They were measured together.
Later commits were compared with their predecessors, below, and not with the baseline again.

## Under the full read load

300,000 reads a second and 40,000 waiters, on four mirrors. The members, the mirrors **and the load** share the one
machine, which is 70% busy, and the load takes 10 of its cores. No delivery was missed, and no read failed or was retried.
The middle two rows ran alternately. Times are in ms.

| | commit | rounds | lag p50 | p99 | p99.9 | at nodes, p99 | reads, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| healthy, earlier | `2a264f1`, `9c40dcf` | 90 | 160, 158 | 324, 348 | 414, 442 | 196, 176 | 215 to 373 |
| with [fewer threads for mirrors](../full-load.md) | `ec14d2a` | 90 | 128, 121, 123 | 270, 287, 250 | 344, 438, 336 | 154, 149, 146 | 471, 240, 225 |
| with [the preview](../preview.md) | `3d620ca` | 90 | 121, 123, 124 | **195, 197, 197** | 246, 244, 240 | 127, 133, 130 | 170, 176, 172 |
| 39 down | `d9099da` | 90 | 148 | 242 | 279 | 150 | 295 |
| under `everything` | `d9099da` | 150 | 170 | 475 | 565 | 242 | 1,196 |

The step to the second row is the devnet's and the load's, and not the product's. The step to the third is the product's.
The last two rows ran once each, on a busier host. Nearly all of a read's p99 is the load's wait for a free connection.

In [the review](promises.md#the-hour), on a Xeon and with members failing, p99 was 182 and 186 ms at `64769f4`; the review before had seen 240 to 287.
With 39 proposers in a row down it was **311 ms**, in one run, which misses the target.

The first waiter has a round after about 45 ms. The rest is 40,000 writes, and their readers, on cores that are
already busy. With more cores, [on 23 machines](reads.md#ten-minutes-on-23-machines), p99 was 121 to 197 ms.

Under the attack, 39 colluders had a height's first 39 turns, and one more began to send wrong shares in each round. A member
then cost 77 ms a round, and at least 281 s stayed sealed. That height took about 210 s, little more than dead proposers cost,
so many of the attacker's blocks probably came too late to be checked. On 8 cores, the same attack [stalled the beacon](faults.md#the-last-two-failures) until that check was made cheaper.

## The CPU figure

| runs | CPU a node a round, ms | time that the host took from the machine, s a run |
| --- | --- | --- |
| three of 90 rounds under the full load, at `3d620ca` | 36.3, 36.2, 36.6 | 3 to 7 |
| three healthy, of 150 rounds | 46.9, 40.1, 40.5 | 46 to 79 |
| two with 39 down | 41.8, 44.9 | 21, 166 |

150 rounds hold two blocks where the average is 1.7, which adds about 2 ms (calculated). The rest is probably the host,
but that was not shown. So at `d9099da` the target of 40 was met on a quiet host and missed on a busy one.

Then [the check of a block was halved](../cheaper-checks.md), and a needless copy at each share's arrival was removed. These are alternate
healthy runs of 150 rounds, on a busy host. The ranges of p99 overlap, so that is no gain.

| | `74e9b1c` | `64769f4` |
| --- | --- | --- |
| CPU a node a round, ms | 43.1, 42.4, 43.8 | 36.9, 36.1, 35.5 |
| sent, KB | 26.7 | 29.2 |
| memory, MiB | 71 | 68 |
| lag at nodes, p50, ms | 64, 63, 68 | 59, 54, 51 |
| p99 | 120, 116, 146 | 113, 99, 128 |
| time that the host took, s | 161, 105, 214 | 112, 68, 97 |

## Across regions

Commit `d25230a`. Five sites of 24 members, on 30 virtual machines, with round trips of 70 to 200 ms set between them.
Each site had two mirrors and a fifth of the full load on one more machine. Clocks differed by up to about 25 ms.
The limit is the one-way trip from the 81st nearest member, plus 4 ms.

| site | limit, ms | first waiter | p99 | p99 ÷ limit | p99 as 39 go down |
| --- | --- | --- | --- | --- | --- |
| A (70, 90, 120 and 150 ms from the others) | 64 | 131 | 221 | 3.5 | 401 |
| B (70, 100, 150, 180) | 79 | 152 | 260 | 3.3 | 299 |
| C (90, 150, 200, 200) | 104 | 164 | 217 | 2.1 | 283 |
| D (100, 150, 200, 200) | 104 | 174 | 266 | 2.6 | 299 |
| E (120, 180, 200, 200) | 104 | 172 | 283 | 2.7 | 324 |

The healthy run had 90 rounds, and the other 75. No delivery was missed in either.

In the second, a machine with four members and one of site A's three mirrors was destroyed at full load, and 10 s later
35 more members died. That mirror's 2,666 waiters moved to another, and the slowest had its round after **3.7 s**. But
42,260 of the site's 9 million plain reads failed, because the load then kept sending them to a silent server.

## A machine dies at peak

Commit `d9099da`. Eight machines each had 15 members and a mirror, and ten more sent the full load. One of the eight was cut
off without a word. No read failed and no delivery was missed. The slowest read took **1.15 s**, and the slowest delivery
**3.87 s**. 63,415 of 36 million reads were retried at another mirror.

The gain over the run above is the client's and not the server's: the load now leaves a silent mirror after 250 to 500 ms,
as the Go client does. [A first try failed](faults.md#120-members-on-8-machines), with fewer connections. In both, lag was high even
before the fault, with a round's p99 at 0.3 to 1 s. These machines carry their traffic through tunnels on the same cores, which is the likely reason.

## Shorter periods

Commit `2a264f1`, cap 3, 270 rounds each, none missed. The lookahead was 200 periods, so this shows throughput, and not
that faulty proposers are covered.

| period | machine busy | lag at nodes, p50 | p99 | CPU a node a round |
| --- | --- | --- | --- | --- |
| 200 ms | 54% | 42 ms | 141 ms | 28 ms |
| 150 ms | 68% | 43 ms | 142 ms | 27 ms |
| 100 ms | 90% | 50 ms | 856 ms | 22 ms |

At 100 ms it fell 2.9 s behind once, and caught up. So we claim 150 ms. At `d9099da`, on the busier host, 200 and 150 ms
again missed no round, with p99 at 160 and 233 ms.

## More members

Commit `2a264f1`, before the idle wake-ups were cut, which cost about 16 ms a round at every size. At 240 the cap was 1.

| members | CPU a node a round | sent | kept on disk | memory | lag at nodes: p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 16 | 37 ms | 5.6 KB | 2.2 KB | 49 MiB | 5, 18 ms |
| 40 | 38 ms | 10 KB | 3.2 KB | 54 MiB | 9, 23 ms |
| 120, at `9c40dcf`, after that cut | 35 ms | 25 KB | 7.0 KB | 77 MiB | 41, 136 ms |
| 240 | 60 ms | 49 KB | 12.7 KB | 90 MiB | 141, 257 ms |

![Cost and lag by the number of members](speed/members.svg)

The lag here is mostly queueing: n processes, each with work that grows with n, on 32 cores.

**What would stop 1,000** (calculated). A member's own work is linear, since an epoch has n²/4 shares and n/4 rounds:
about 0.2 s of CPU and 200 KB a round, which one machine bears. Agreement does not scale so.

- One mixed epoch is 12 MB, past the 8 MB meant for a block.
- Its proposer must check and mix 667,000 shares: over a minute of CPU, as mixing is cubic.
- 333 faulty proposers at timeouts of that size make a height last 12 hours, and no cap keeps up with that.

The last already bites at 240, where `genesis` warns that the 5-second promise is not covered. The cure would be a
fixed B, or a dealer set drawn from a smaller committee, and an agreement without a leader.

## The long run

Commit `8100441`, default settings: 120 members and a mirror on one machine of only 8 cores, watched by a script that
compared every member's bytes with the mirror's at every round.

| | rounds | lag at the mirror: p50, worst | longest gap | sealed ahead |
| --- | --- | --- | --- | --- |
| healthy, for a lookahead and 5 minutes | 489 | 152, 449 ms | 2.3 s | 472 to 654 s, refilled six times |
| 39 killed | 110 | 110, 331 ms | 2.2 s | 474 to 652 s, refilled once |

With a 40th killed it halted at once, and for 30 s all the rest served the last round and an old one. When that member was
started again, the mirror had the next round in 0.7 s, and the backlog of 15 in 1.2 s. The script then stopped, on a 503
from a member, which is the answer of one that is still catching up. The `halt` scenario [checks that part](faults.md).
