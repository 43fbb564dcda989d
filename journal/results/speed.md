# Speed on one machine, against version 2 and the floor

This page compares commit `b1c1cc6` with version 2, which is `bcfa001`, on virtual machines of 32 AMD EPYC cores. The 120 members, their mirrors and the load share those cores.
Times are in ms. *Lag* runs from a round's due time until a reader has verified it. The *full load* is 300,000 reads a second and 40,000 waiters, without TLS.
The *floor* is the same load on stub servers that do no work.

`b1c1cc6` let reads go on during a broadcast if it had cores for both. [That was taken out afterwards](#a-mirror-with-cores-for-both), and the other runs here were not repeated.

The versions took turns, three times over, and each table gives every run in order. One load's source measured both. The load checks every answer, and found none wrong on a quiet host; for the spoiled runs that count was not kept.
*Stolen* is the share of the cores that the machine's host took, which moves every figure. The load called itself a bottleneck in nearly every run under the full load, the floor's too.

| measure | target | result | |
| --- | --- | --- | --- |
| lag p99 under the full load ÷ the floor's | 1.25 | 1.32 to 1.44 | **missed** |
| read p99 in those runs ÷ the floor's | 1.5 | 1.8, 2.5 and 13.7 | **missed** |
| the mirrors' cores in those runs | 6.4 to 7.0, as version 2 | 7.0 to 7.2, where version 2 took 7.0 to 7.1 | **at the limit** |
| plain long polls under the full load | no slower | lag p99 of 75 and 91 on a quiet host, against 87 and 101 | met |
| read p99 at a mirror with cores for both reads and waiters | 15 | 48 to 145, and 24 to 28 in the median round (`0c7d085`) | **missed** |
| lag with no load, p50 and p99 | 15 and 30 | 11.2 and 15.1 at worst | met |
| a mirror's CPU a read ÷ nginx's | 1.15 | 0.67 to 0.76, where version 2 had 0.73 to 0.77 | met, with no clear gain |

## The full load, as the shipped clients
Each version's waiters act as its own clients do. The new mirrors have 40 upstreams, and the old ones three.

    load="--rate 300000 --waiters 40000 --read-warmup 4s"
    members="--members 120 --lookahead 166s --warmup 14s"
    lab/scripts/compare.sh "bcfa001 --spares" "b1c1cc6 --two-streams" "floor --two-streams --servers 5 --duration 72s $load" -- $members --mirrors 5 --rounds 36 $load

| | version 2 | `b1c1cc6` | the floor |
| --- | --- | --- | --- |
| lag p50 | 53, 56, 50 | 50, 49, 49 | 26, 26, 27 |
| lag p99 | never, never, 1,770 | 85, 87, 83 | 63, 60, 63 |
| lag p99 of the median round | 85, 88, 81 | 80, 81, 78 | 62, 59, 60 |
| read p99 | never, never, 3,867 | 762, 122, 106 | 56, 49, 58 |
| read p99 of the median round | 94, 103, 83 | 118, 101, 90 | 55, 48, 51 |
| reads that failed | 862,639, 1,781,602, 0 | 0, 0, 0 | 0, 0, 0 |
| deliveries that were missed | 19,031, 117,570, 0 | 0, 0, 0 | 0, 0, 0 |
| the mirrors' cores | 7.1, 7.1, 7.0 | 7.2, 7.0, 7.0 | |
| stolen, % | 1.8, 3.0, 1.5 | 3.0, 1.3, 0.3 | 0.4, 0.3, 1.6 |

**Version 2's losses here are the load's doing.** A process of the load stalled for about 2 s as each window began, because it was [short of ports](../sharing-the-cores.md#the-lost-rounds).
So both were run again on another machine, for 18 rounds, in a network namespace with ports from 10,000 to 65,535. No process then stalled for over 41 ms.

| with enough ports | version 2 | `b1c1cc6` |
| --- | --- | --- |
| lag p99 | 205, 89, 102 | 123, 85, 84 |
| read p99 | 909, 279, 270 | 770, 118, 154 |
| read p99 of the median round | 107, 78, 91 | 223, 83, 103 |
| the mirrors' cores | 7.4, 6.8, 7.1 | 8.0, 7.0, 7.2 |
| stolen, % | 2.1, 0.1, 3.4 | 12.6, 0.5, 0.9 |

Nothing was lost in these runs. In health, the two versions' usual rounds are alike. The first waiter has a round 11 to 16 ms later than at the floor, since it must first
be opened, checked and stored. That is most of the difference in lag, and the rest of the time is the kernel's writes.

In 36 rounds, the new clients' extra traffic was 1.44 million second copies of rounds, 97,000 to 102,000 requests for streams, 28,000 to 29,000 for seals, and 4,700 to 5,000 connections.

## The full load, with plain long polls
These runs had `--mirrors 4 --rounds 30`, and a floor of 30 s. They are of `2726282`, whose `internal/api` is the same as that of `b1c1cc6`. **The host was very busy in the first turn.**

| | version 2 | `2726282` | the floor |
| --- | --- | --- | --- |
| lag p99 | 549, 101, 87 | 2,785, 91, 75 | 120, 60, 55 |
| read p99 | 5,243, 234, 131 | 3,768, 156, 90 | 176, 70, 56 |
| reads that failed | 19,954, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| deliveries that were missed | 0, 0, 0 | 1,145, 0, 0 | 0, 0, 0 |
| the mirrors' cores | 10.6, 7.8, 7.1 | 9.8, 7.4, 6.4 | |
| stolen, % | 22.2, 0.8, 0.2 | 17.7, 0.3, 0.0 | 12.3, 0.4, 0.7 |

## A mirror with cores for both
`lab/scripts/reads.sh both` gives one mirror 50,000 reads a second and 5,000 long polls over TLS. By the guide each needs two cores, and here the mirror has four. The host took nothing.

| | version 2 | `b1c1cc6` |
| --- | --- | --- |
| read p99 | 28, 24, 34 | 24, 18, 25 |
| lag p99 | 37, 40, 45 | **77, 66, 72** |

**On this processor that is a poor trade.** A read over TLS costs it 22 µs or more, so the rush after each round fills the readers' two cores, and the writers have lost those.
Without TLS, single runs of earlier builds had a read p99 of 9 to 20. With only two cores, both versions were overloaded over TLS, and read p99 was 53 or more.

So reads now pause for every broadcast, as they did in version 2. On another machine of the same kind, that build took turns with the last one that shared its cores.

| | reads go on (`50de2ba`) | reads pause (`0c7d085`) |
| --- | --- | --- |
| lag p99 | 59, 65, 53 | 32, 40, 30 |
| read p99 | 44, 63, 35 | 75, 48, 145 |
| read p99 of the median round | 19, 22, 18 | 24, 25, 28 |

## With no load
One mirror had 40 upstreams, for 24 rounds, without TLS. Version 2 was given `--upstreams 40`.

| | version 2 | `b1c1cc6` |
| --- | --- | --- |
| lag p50 | 17.7, 17.4, 17.3 | 10.7, 10.9, 11.2 |
| lag p99 | 22.8, 23.4, 22.0 | 13.1, 15.1, 14.6 |

## CPU a read
With `CORES=0-31 READERS=0-31 lab/scripts/reads.sh cpu`, wrk shares all the cores with the server. These are µs, each the median of three samples. They come from the same turns as the plain long polls.

| | version 2 | nginx, beside it | `2726282` | nginx, beside it |
| --- | --- | --- | --- | --- |
| plain | 15.8, 18.0, 16.9 | 21.6, 23.5, 22.9 | 22.4, 17.2, 16.9 | 31.8, 25.5, 22.3 |
| over TLS | 18.8, 24.1, 21.9 | 33.5, 43.5, 38.1 | 32.5, 25.3, 21.6 | 56.7, 39.2, 35.5 |

Version 2 had once been measured at 1.28 times nginx. We could not repeat that on these machines, so the ratio seems to depend on the machine.
