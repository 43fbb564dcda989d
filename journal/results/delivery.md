# Delivery on one machine

This page reports how soon readers get each round when 120 members, their mirrors and the load share one virtual machine of 32 AMD EPYC
cores. [The page on several machines](machines.md) has the rest. Times are in ms. *Lag* runs from a round's due time until a reader has
verified it. The *full load* is 300,000 reads a second, twice as dense just after each due time, and 40,000 waiters.

The product measured is commit `1dfc292`, unless a heading names another. It has changes of members and stamps, though these runs use neither.
The versions took turns, three times over, and each table gives all the runs in order. All runs add these flags, which shorten the start:

    lab/scripts/compare.sh VERSION... -- --members 120 --lookahead 166s --warmup 14s

Changes of members altered the formats, so one program cannot verify both old and new answers. The older versions were therefore measured by the
load generator of `69c5de5`. Its source differs from that of `1dfc292` only in the formats that it verifies, and in fetching no lineage.

A virtual machine's cores sometimes wait for their host, and that moves every figure. So each table says how many core-seconds a run
lost in that way. A run under load lasts about 3,800. The load also reported itself as a bottleneck in every loaded run.

| target | result | |
| --- | --- | --- |
| lag p99 under the full load, half of `698e004`'s | 0.32 to 0.39 of it, with plain long polls | met |
| read p99 of 40 | 86 to 110 with plain long polls, and 582 to 4,588 as the shipped clients on a busy host | **missed** |
| lag with no load, p50 of 15 and p99 of 30 | 11.4 and 15.7 at worst | met |
| CPU a member a round, 18 | 20.0 to 24.6 | **missed** |
| a member's memory, 100 MiB | 52, and 77 at its peak | met, with a short lookahead |

## The full load, with plain long polls

The flags were `--mirrors 4 --rate 300000 --waiters 40000 --rounds 45`, a window in which two blocks are made. No read failed, and no waiter missed a round.

| | `698e004` | `1dfc292` |
| --- | --- | --- |
| lag p50 | 128, 125, 118 | 42, 45, 42 |
| lag p99 | 223, 201, 186 | 72, 78, 70 |
| read p99 | 238, 225, 166 | **86, 110, 87** |
| read p99 of the median round | 174, 162, 141 | 78, 94, 80 |
| read p99 of the worst round | 520, 508, 487 | 299, 389, 274 |
| CPU a member a round | 35.0, 33.9, 32.9 | 23.5, 24.9, 23.3 |
| the mirrors' cores | 11.7, 11.8, 11.8 | 5.9, 6.5, 5.9 |
| core-seconds lost to the host | 83, 44, 14 | 1, 11, 1 |

Read p99 is about half of `698e004`'s, but over twice its target. The machine is full during the burst of reads, so [even servers that do no work](#the-floor)
miss it. Reads also [pause while a round is written to the waiters](../the-boundary.md), and queue once a block
[while all 120 members vote](../what-members-do-at-once.md).

## The full load, as the shipped clients

Here each waiter also keeps a spare connection, and asks a second mirror when a round is late. The flags were `--mirrors 5 --spares --rate 300000
--waiters 40000 --rounds 42`, which also holds two blocks. **The host was busy throughout,** and there was no time to repeat the runs on a quiet one.
"Never" means that over 1% did not arrive at all.

| | `698e004` | `1dfc292` |
| --- | --- | --- |
| lag p50 | never, 191, 471 | 64, 49, 55 |
| lag p99 | never, never, never | **3,179, 104, 137** |
| read p99 | never, never, never | **4,588, 582, 1,294** |
| read p99 of the median round | never, 2,425, never | 191, 73, 137 |
| reads that failed | 20,985,448, 2,739,812, 11,296,986 | 0, 0, 0 |
| deliveries that were missed | 1,326,968, 43,491, 281,991 | 0, 0, 0 |
| extra requests for a late round | 889,356, 520,480, 912,234 | 112,613, 2,883, 8,870 |
| core-seconds lost to the host | 624, 298, 580 | 524, 178, 340 |

`698e004` collapsed, since late rounds bring extra requests and connections, which make rounds later still. `1dfc292` lost nothing, but its reads queued for seconds.
In its two worse runs, the round with the worst lag was the window's first. We did not find out why. One earlier run of `647d26b`, over 15 rounds, gave a lag p99 of 85 and a read p99 of 385.

## With no load

The flag was `--rounds 30`, which holds one block. `69c5de5` is the last commit before changes of members and stamps, which were to cost nothing when unused.

| | `69c5de5` | `1dfc292` |
| --- | --- | --- |
| lag behind a mirror, p50 | 12.0, 12.7, 10.9 | 11.4, 11.1, 9.8 |
| lag behind a mirror, p99 | 22.4, 15.7, 12.3 | 15.7, 13.3, 11.1 |
| CPU a member a round | 30.1, 29.2, 26.1 | **24.6, 24.1, 20.0** |
| a member's memory in MiB | 50, 51, 51 | 52, 52, 52 |
| and its peak in any member | 75, 55, 55 | 60, 68, 57 |
| core-seconds lost to the host | 49, 94, 30 | 161, 48, 0 |

CPU is lower in each pair, but misses its target. About half of it is the work on a block, and [the journal](../what-members-do-at-once.md#where-the-cpu-goes-now)
has the parts. The short lookahead flatters memory, since members hold fewer blocks. These runs are too short to show whether memory is level.

## The baseline, against `647d26b`

These earlier runs had the full load with plain long polls, and the generator of `647d26b`. The baseline had 15 rounds and `--warmup 25s`, and the others 45 rounds.
The cores waited for their host for 4, 19 and 5% of the time in the three turns. `647d26b` missed both targets here, and its members still prepared each epoch all at once.

| | `baseline` | `698e004` | `647d26b` |
| --- | --- | --- | --- |
| lag p50 | 430, 231, 229 | 127, 270, 111 | 50, 94, 68 |
| lag p99 | 1,704, 582, 623 | 225, 455, 193 | 143, 174, 133 |
| read p99 | never, 5,636, 5,308 | 221, never, 160 | 393, 1,229, 631 |
| reads that failed | 5,160,232, 71,578, 33,444 | 0, 1,932,442, 0 | 0, 0, 0 |
| the mirrors' cores | 9.1, 13.3, 13.0 | 11.8, 11.7, 11.3 | 6.8, 10.0, 8.0 |

## With 39 members down, at `647d26b`

These runs were not repeated on the later commit. They had the full load with plain long polls, and `--down 39 --rounds 15`. There were only two alternate pairs, and each window holds at most one block. No read failed,
and no waiter missed a round. The host was quieter for the second pair.

| | `698e004` | `647d26b` |
| --- | --- | --- |
| lag p50 | 130, 96 | 52, 43 |
| lag p99 | 246, 246 | 110, 78 |
| read p99 | 307, 227 | 125, 83 |

Lag p99 was 0.45 and 0.32 of `698e004`'s, which meets its target. Read p99 misses its target of 40.

## With a reader at every member, at `647d26b`

These are single runs with no load, and `--rounds 10 --watch-members`. Such members were not to get slower.

| | `698e004` | `647d26b` |
| --- | --- | --- |
| lag at the members, p50 and p99 | 43, 68 | 34, 56 |
| lag behind the mirror | 44, 54 | 35, 66 |

## The floor

`tallylab floor --rate 300000 --waiters 40000` serves the same load from stubs that have every answer ready. These are single runs of
10 to 16 s, made while the generator's threads were being tuned.

| | lag p50 | lag p99 | read p99 |
| --- | --- | --- | --- |
| plain long polls, three runs | 27, 26, 29 | 63, 75, 86 | 102, 127, 66 |
| as the shipped clients (`--spares --servers 5`) | 21 | 51 | 35 |

So with plain long polls, not even a server that does no work reached a read p99 of 40 on this machine.
