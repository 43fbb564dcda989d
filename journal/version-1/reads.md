# The read tier, measured

*This page describes version 1, at commit `869e731` and others up to `698e004`; [the results](../../docs/RESULTS.md) describe later versions.*

Every figure is measured unless it says otherwise, with the load on the same machine as its mirror.
Apart from [one run on many](#ten-minutes-on-23-machines), two machines were used, each with 32 virtual cores. The **idle** one (EPYC) ran nothing else, but we had it only for
short runs. The **busy** one (Xeon) was running other clusters, with a load average of 90 to 900. Its counts, bytes and
CPU times are good; its latencies mostly measure the other work.

| measure | target | result | |
| --- | --- | --- | --- |
| 120 nodes, 300,000 reads/s and 40,000 waiters: answers | none wrong or missed, on schedule | so it was, for 10 min on 23 machines, and for 3 min on one | met |
| the same: read p99 | 50 ms | on 23 machines, 25 to 46 ms at seven mirrors and 81 at the eighth; on one machine, 215 to 373 ms | **missed** at one mirror of eight, and on one machine |
| a round reaches 40,000 waiters on 8 cores, p99 | 100 ms | 135 ms, counted from the due time (idle) | **missed** |
| CPU a read, against nginx | 1.5×; aim for 1.0× | 1.24×; with TLS 0.98× (idle) | met; the aim only with TLS |
| memory with 15,000 waiters | 512 MB, flat | 420 MiB, level over the last 30 s of 60 | met |
| a third of the mirrors killed at peak | every round within 5 s | none missed; the worst took 3.3 s (idle) | met |
| disk a round, without and with shares | 1.2 KB, 18 KB | 1.08 KB, 6.8 KB (16.6 KB in the raw form) | met |
| 78.9 million rounds: open, read p99, memory | 5 s, 10 ms, 1 GB | 0.4 s, 4.5 ms, 122 MiB (busy) | met, with part of the shares |
| verifying sync | 3,000 rounds/s a core | 4,900 (busy) | met |

## How the load works

`tallylab load` sends reads on a Poisson schedule, twice as fast in the tenth of a period after each due time, and
times each from when it should have been sent. Half are `latest`, 30% recent, 17.5% old (a few far busier than the
rest), 2% not yet due and 0.5% transcripts. Each process verifies the first answer for every document, and compares all
others with it. 40,000 pairings a round would need 24 cores, so a waiter's lag is its arrival plus the time that its
process took to verify that round once.

A reader leaves a server that has been silent for 250 to 500 ms, much as the Go client does. The read still counts from when it
should have been sent, and the silent server's answer is checked if it comes.

Mirrors alone are measured by `lab/scripts/reads.sh`, behind `tallylab origin`: a synthetic chain of 120 members whose proofs
are valid, and which publishes each round exactly when due. It has no transcripts, so those runs ask for none.

## Ten minutes on 23 machines

Commit `869e731`. 120 members ran on 15 virtual machines of 4 cores. Each of 8 more had a mirror on 4 cores and its part
of the load on 4 others: `tallylab load --rate 37500 --connections 2000 --waiters 5000 --duration 600s`. The machines'
clocks agree only within tens of milliseconds, which is part of every lag.

| | result |
| --- | --- |
| reads | 180 million, 300,000 a second; none refused, failed, stale or wrong |
| read p50 | 0.8 to 0.9 ms |
| read p99, by mirror | 25, 34, 35, 39, 40, 44, 46 and **81** ms; at the last the load reported itself as a bottleneck |
| deliveries to waiters | 12 million, none missed |
| their lag, verified, by mirror | p99 121 to 197 ms; p99.9 145 to 283 ms; the worst 332 ms |
| a mirror's peak memory | 203 MiB |

Then the same machines aimed 160,000 reads a second and 40,000 waiters **straight at the 120 members** for 40 s. The
members turned most of it away. Behind the mirrors no round was missed, and the worst lag was 117 ms.

## Everything at once

    tallylab bench --nodes 120 --mirrors 4 --rate 300000 --waiters 40000 --rounds 300

| | idle, 15 rounds | busy, 300 rounds, `--cores 8,12,12` |
| --- | --- | --- |
| reads answered | 9.0 million: 300,000 a second, all | 55 million: 92,000 a second; 125 million were never sent or answered |
| read p50, p99 | 1.2 ms, 215 ms | infinite |
| deliveries to waiters | 600,000, none missed | 12 million, none missed |
| their lag, verified: p50, p99, max | 139, 238, 287 ms | 705, 1,753, 4,456 ms |
| wrong answers, stale `latest` | 0, 0 | 0, 0 |
| lag at nodes, p99; longest gap | 140 ms; 2.1 s | 793 ms; 4.3 s |
| cores used by mirrors, by the load | 14.9, 9.9 | 2.8, 2.7 |

On the busy machine the mirrors and the load got 5.5 of the 24 cores that they were pinned to, so that run shows only
that starving the read tier costs time and no right answer.

![Lag by round over ten minutes](reads/ten-minutes.svg)

The idle run was 85% busy on average, and the load reported itself as a bottleneck. In the first fifth of a second after
a due time, 120 nodes open the round, 40,000 waiters are served and reads double, all on the same cores. We take that
to be the p99. The mirrors also spent 50 µs a read, against 18 when pinned, because each spread over 32
cores. With a share of the threads each, they spend about 32. [The journal](../full-load.md) has the later runs.

## CPU a read

`lab/scripts/reads.sh cpu`, idle: wrk with 256 connections asks 4 cores for `latest`, a body of 1,486 bytes. nginx returns the
same body from memory. [The journal](../http-engine.md) has the choice of engine.

![CPU a read](reads/cpu.svg)

| server | µs a read, three runs | reads a second |
| --- | --- | --- |
| nginx 1.22 | 14.8, 15.2, 14.8 | 269,000 |
| mirror | 18.3, 19.5, 18.4 | 211,000 |
| mirror, any of 20,000 old rounds (8,192 are kept rendered) | 25.6, 26.8, 25.7 | 148,000 |
| nginx, TLS 1.3 | 26.2, 25.6, 24.5 | 161,000 |
| mirror, TLS 1.3 | 22.3, 26.0, 25.1 | 146,000 |

Connections were kept alive. Handshakes, and waiters over TLS, were not measured.

## Waiters

`lab/scripts/reads.sh waiters`, idle: four mirrors on 2 cores each, 7 rounds. The time runs from the due time, so it also holds
the origin's fsync, the mirror's check and fsync, and the client's verification.

![Lag at waiters](reads/waiters.svg)

| | p50 | p99 | max |
| --- | --- | --- | --- |
| long polls, first design | 75 ms | 352 ms | 430 ms |
| long polls | 49 ms | 135 ms | 160 ms |
| streams, first design | 78 ms | 238 ms | 246 ms |
| streams | 58 ms | 127 ms | 141 ms |
| long polls and streams on the busy machine, 10 rounds | 162, 130 ms | 512, 397 ms | 729, 463 ms |

Each core has 5,000 sockets to write to. On the idle machine a whole read costs nginx 15 µs, and 5,000 of those are
75 ms. So the target leaves little room there. By calculation, 11 cores would meet it.

**Memory.** `lab/scripts/reads.sh memory`: one mirror with 15,000 waiters and 50,000 reads a second. MiB every 5 s:
66, 277, 375, 395, 407, 407, 413, 418, 418, 418, 418, 420, 420. In the ten-minute run, with 10,000 waiters each, no
mirror passed 294 MiB.

**Killing mirrors.** `lab/scripts/reads.sh kill`, idle: two of six are killed under 300,000 reads a second and 40,000 waiters.
All 280,000 deliveries came: p99 152 ms, the worst 3.3 s. But 71,575 of 4.2 million reads failed. The load had moved both
dead mirrors' readers to one survivor, which its 2 cores could not carry. It now spreads them; that was not measured again.

## A flood at the nodes

    tallylab bench --nodes 7 --rounds 10 --flood --rate 100000 --connections 2000 --waiters 2000

| busy machine | without | with the flood |
| --- | --- | --- |
| rounds missed, at nodes or behind the mirror | 0 | 0 |
| lag at nodes: p50, max | 9, 26 ms | 17, 242 ms |
| longest gap | 2.0 s | 2.6 s |
| CPU a node a round | 54 ms | 191 ms |
| the whole machine | 85% busy | 96% busy |

The flood cost each node 7% of a core, and 2% of its reads were answered. We cannot say how much of the worst lag was the
flood and how much the machine. [The run at 120](#ten-minutes-on-23-machines) is above.

## History

`experiments/layouts` fills the real store with random records of the real sizes, on the busy machine. Reads render
the round. "Cold" follows dropping the files from the operating system's cache; the virtual disk may have its own.

| rounds | of which with commitments, shares | size | files | open | cold read p50, p99 | memory |
| --- | --- | --- | --- | --- | --- | --- |
| 43,200 (a day) | all, none | 0.04 GB | 44 | 117 ms | 0.1, 1.8 ms | 61 MiB |
| 1.8 million | all, none | 1.95 GB | 652 | 136 ms | 0.4, 2.1 ms | 63 MiB |
| 78.9 million | 2 million, 30,000 | 15.6 GB | 7,424 | 393, 111 ms | 0.8, 4.5 ms; 1.0, 4.4 ms | 122, 85 MiB |
| 9,000, and tiny files in place of five years' shares | | | 110,025 | 0.9 to 1.2 s | | 167 to 290 MiB |

All five years of proofs were really written. The commitments and shares, 85 GB and 540 GB in all by calculation, did
not fit. A round's lookup never touches them. They affect a start only through their number of files, by calculation
60,000, or 110,000 in the raw form, which the last row stands in for. So neither cost is quite flat, but both stay
well inside the targets. In three more runs, while Pebble was busy merging 100,000 misplaced tiny files, cold p99 was
6.7 to 8.3 ms and the first start took 30 s. [The journal](../storage-layout.md) has that, and the other layouts.

**Sync.** `lab/scripts/reads.sh sync`: an empty mirror fetches, verifies and stores 60,000 rounds' proofs, start-up included.
It took 4,900 rounds a second on one core, 11,000 on four and 11,700 on eight, which were shared; 4,600 or more for each
second of CPU. By calculation, five years of proofs take 4.7 core-hours.
