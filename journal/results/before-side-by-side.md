# The results page before the side-by-side runs

This is what [the results](../../docs/RESULTS.md) said at `d04e1be9`, before [those runs](side-by-side.md) replaced some figures.
Its first two sections are now in [the promise check's page](promises.md) and [that of the scenarios](scenarios.md).

## A member's cost
These are times on one EPYC core, from `go test -run - -bench Costs ./internal/crypto/dealing`. Each is the best of three or four runs on a busy machine, where the worst
took up to 1.6 times as long. The last column is one run. [The journal](../a-members-cost.md) compares them with their floors.

| members | 120 | 300 | 1,000 |
| --- | --- | --- | --- |
| make a block; if a dealer cheats | 0.32 s; 0.61 | 2.3 s; 3.7 | 33 s; 51 |
| check a block | 50 ms | 146 ms | 590 ms |
| deal; decrypt an epoch's shares | 5 ms; 10 | 9 ms; 24 | 49 ms; 42 |
| open a round from shares | 1.6 ms | 4.2 ms | 11 ms |

With 120 real members on 32 cores, a round costs each 23.2 to 25.1 ms of CPU, and lag p99 is 12.1 to 13.3 ms. In four alternate runs the release took 34.3 to 37.5 and 14.5 to 15.1 ms.
The medians are 0.64 and 0.83 of the release's, so **both targets are missed,** which were 0.6 and 0.8.

    tallylab bench --uplink none --members 120 --lookahead 166s --warmup 14s --mirrors 1 --rounds 15

## Larger committees
Every member was a real process, and each honest one could send 100 Mbit/s. Lag counts from a round's due time until a mirror's client has verified it. Each row is one run, in which every answer was right.
[The journal](../three-hundred-members.md) has every run, and describes the machines.

| members | cores for each | target | result |
| --- | --- | --- | --- |
| 300, healthy | 0.11 | lag p99 100 ms | 89 ms, and 20 at p50. Peak memory was 161 MiB. |
| 300, with 99 dead | 0.16 | the same | 70 ms, and 18 at p50. The slowest delivery took 444 ms. |
| 300 in five regions, with 99 attacking | 0.5 | gaps of 4 s; sealed rounds never run out; 1 GiB | 2.9 s at readers, but 4.3 s at a member without any. At least 82 s were sealed. 192 MiB. |
| 1,000, with 333 attacking | 1, and 0.5 for an attacker | gaps of 5 s | **Failed: no block was agreed in the 11 minutes,** so rounds would have run out. Until then the longest gap was 4.0 s at readers, and 7.8 s at a member without any. 775 MiB. |

    tallylab bench --members 300 --mirrors 2 --warmup 140s --rounds 60    # and with --down 99
    tallylab bench --members 300 --attack all-and-pieces --mirrors 5 --clients 1 --warmup 130s --rounds 235
    tallylab bench --members 1000 --attack all-and-pieces --mirrors 6 --clients 1 --warmup 420s --lookahead 1340s --rounds 325

The first two rows ran on one virtual machine of 32 EPYC cores, which has nothing to spare. **Four runs in which its host took 17 to 41% had a p99 of 0.6 to 58 s.**
The attacks were [spread over](../../lab/README.md#several-machines) 76 and 254 machines. In one height, 39 attackers in a row had the first turns at 300 members, and 21 at 1,000.

## Coming back
The members were real processes on one virtual machine of 32 EPYC cores. Each row is one run of `tallylab bench --members 120 --uplink none` with the flags given. [The journal](../returning-quickly.md) has the details.

| measure | target | result | flags |
| --- | --- | --- | --- |
| all restart: until a mirror is on time | 3 s | 2.9 and 2.4 s. Two runs in which the host took 13 and 41% of the machine needed **up to 7.5 and 10.8 s.** | `--lookahead 166s --warmup 14s --mirrors 2 --waiters 100 --faults restart,restart` |
| a backlog at a mirror, on 16 of the cores | 50 rounds a second | **Missed:** 39. A mirror was on time 4.3 s after the halt. | `--lookahead 572s --warmup 44s --mirrors 2 --waiters 100 --faults halt=160s` |
| 39 fall silent under the full load: the worst round's lag p99 | 300 ms | 193 and 111 ms, and nothing was lost. A run in which the host took 22% had **up to 373 ms,** and 6% of its reads failed. | `--lookahead 166s --warmup 14s --read-warmup 4s --mirrors 5 --rate 300000 --waiters 40000 --faults members,members` |
| they restart together | 300 ms | **Missed:** 533 and 541 ms, and up to 1,049 in that other run | the same runs |

## Delivery over HTTP
Lag counts from a round's due time until a client has verified it. A row is one run unless it says otherwise. The 120 members, the mirrors and the load shared a virtual machine of 32 EPYC cores.
[The laboratory's page](../../lab/README.md#the-benchmark-under-load) has the commands, and the journal has [the earlier runs](../trusted-benchmark.md), and [the newest with their roofline](../full-cores.md).

| case | target | result |
| --- | --- | --- |
| 40,000 shipped clients and 300,000 reads a second, over TLS on 24 mirrors: lag p99; read p99; the mirrors' cores | 70 ms; 100 ms; 8 | **Missed in two runs:** 152 and 184 ms; 983 and 1,704 ms; 12.4 and 13.2, on a machine that was 86 and 91% busy. Each had seven rounds, and no vote on a block. No delivery was missed, and no read lost. |
| the same on five mirrors, which have places for under half of the streams | | **Failed:** 199 ms; 3,834 ms; 10.7. Of 280,000 deliveries, 13 were missed. |
| 24 mirrors with plain long polls | 87 ms; 100 ms | **100 ms**; 87 ms; 6.2 |
| a mirror's memory for a TLS stream | 10 KB | 8.1 to 9.9 KB, and 5 KB in the kernel |
| 200,000 single TLS streams on 16 cores of relays: lag p99 | 300 ms | 291 ms, with none missed. In a run where they arrived three times as fast, 2% were missed. |
| plain reads a second on 16 cores | 1,000,000 | **Not shown.** 800,000 took 13.1 cores, and filled the load's. 500,000 just filled eight. Both had a p99 over 1 s. |
| all mirrors crash under the load of the first row: every client is on time | 4 s | **Missed:** 11.7 s, and 3.2 million reads were lost |
| mirrors fail, or the beacon halts, under 40,000 clients | 150 ms to 5 s | **Not shown.** With 1,000 clients, one bad mirror added 5 ms at most. |

## A million clients on leases
These ran on the same kind of machine, with simulated clients whose packets were really delivered, and who opened no first stream. [The journal](../a-million-clients.md) has every run. As root:

    bin/tallylab bench --bin bin/tallyglass --members 120 --uplink none --lookahead 190s --warmup 40s \
        --mirrors 24 --waiters 1000000 --shipped --leases --xdp --clients 2 --rounds 30

| case | target | result |
| --- | --- | --- |
| lag p99, in three runs | 250 ms, and none missed | **Missed:** 291 and 311 ms, and 1,049 while the host took 18% of the cores. Every round was delivered. |
| the mirrors' cores, in those runs | 16 | 13.6 to 14.1 |
| one mirror dies; hangs: the slowest client is later by | 150 ms | 140 ms; 137 ms, but **515** when it came back |
| a quarter of the mirrors die: the slowest client | 1 s | 960 ms |
| all mirrors crash: every client is on time | 3 s | **Missed:** 12.3 s, while the load dropped 5.9 million answers. Real Go clients beside it were at most 2.5 s late. |

Each fault is from one run, with `--faults dies,crash` or `dies,hangs,quarter,crash` in place of `--rounds`. Only the death and the crash were measured with the present order of sending. The other run and the one of 311 ms were failed for a few hundred pieces of seals, probably by a mistake of the judge that is now mended.

## A chain for draws
On the same kind of machine, 120 organisers submitted 1,000 draws a second, with bursts of 10,000. Time runs from a submission to its verified result. Each row is one run, and no draw failed.
[The journal](../chain-for-draws.md) has every run.

    bin/tallylab draws --bin bin/tallyglass --preset draws --members 120 --mirrors 3 --regions --warmup 22s

| case | add | target for the p99 | p50; p99 |
| --- | --- | --- | --- |
| healthy members | `--for 10m` | 35 s | 23.4; 29.2 s |
| a series in that run, from its round's due time | | 250 ms | 79; 111 ms |
| 39 dead | `--fault dead --for 3m` | 50 s | 27.7; 47.5 s. Rounds, and so series, were up to 12 s late. |
| 39 colluding | `--fault just-in-time --for 4m` | 90 s | 27.1; 48.4 s. Rounds were up to 19 s late. |
| 39 censoring | `--fault draw-censors --for 3m` | 90 s | 31.1; 53.0 s. Rounds were up to 5 s late. |
| listed organisers, while a stranger floods | `--flood 20 --for 90s` | one block of 12 s more | 26.3; 41.1 s. **The slowest draws lost two blocks,** and took 53.4 s. |

## The bias experiment
Over 100,000 rounds at commit `1ef5472`, five colluders of 16 members left their chosen bit at **0.4993**, where 0.5 ± 0.005 is promised. The same attacker beat all three weakened beacons.
[Its own page](../results/bias.md) has the report.

    bin/tallylab bias --dir DIR --members 16 --period 16ms --epochs-per-block 100 --timeout 4s --lookahead 40s --rounds 100000

**The promise speaks of 39 colluders of 120.** Only [an earlier protocol](../version-1/bias.md) was run at that size, and it gave 0.5014.

## What safety costs
Where a wrong answer can be ruled out only by waiting or refusing, Tallyglass waits or refuses. These are the costs that you may notice.
[The journal](../what-the-fixes-cost.md) has the reason for each, and the smaller costs.

| when | what it costs |
| --- | --- |
| A client waits for a round, however distant. | It holds a connection to every mirror in its list, and fetches every seal from each. So 40,000 clients with lists of eight need 24 mirrors (simulated). |
| A client only reads. | It makes a handshake with each mirror about every 45 s (calculated). Bursts of reads from a retired committee's time take 30 to 60% longer. |
| One of a client's mirrors is silent. | The client's first answer comes 0.75 s later. To learn that a round is not published takes it 0.7 s, or 5 s if the round is overdue. |
| One of a mirror's upstreams is silent. | Each seal and each block comes one or two seconds later, and so do stamps and the rounds of a backlog (calculated). |
| One of a member's peers is silent. | Each hearing takes a second. A member holds one when it starts, when it fetches a block, and after a renewal of most keys. |
| A server starts in a halt, or with no source in reach. | It answers 503 for `latest` until it has caught up. It still serves the past. |
| A server cannot read a file. | It waits, unless the file is history or has a twin. It needs its operator if the errors last. |
| A round is over 3 s late. | It can wait about 1.4 s more for a sign of life from a quorum (calculated). |
| More than 39 members are down or have lost their disks. | Agreement can stop until an operator resumes them. Every resume waits until the operator has two numbers from the readers. |
| A list of entrants is sound, but looks misread. | It needs [a flag](../../docs/LISTS.md). |

## Measured only on earlier code
These figures are the newest that we have, but **they have not been repeated on the present code.** [The journal](../results/earlier.md) gives the commit and the machine of each, and many more.
Most are from one virtual machine of 8 EPYC cores, which all 120 members shared. Below, `chaos` and `bench` stand for `bin/tallylab chaos --members 120` and `bin/tallylab bench --members 120`.

| case | result | command |
| --- | --- | --- |
| Trips take 1 s, and 39 members are dead. | The longest gap between rounds was 2.3 s. | `bench --delay 1s --down 39 --rounds 210` |
| Waves of 39 members lose all but their keys. | The longest gap was 2.8 s. | `chaos wipe-waves` |
| 39 members and strangers try to exhaust one member. | The longest gap was 2.3 s, and it used 210 MiB. | [`chaos siege`](../results/siege.md) |
| All 120 seats are replaced, while a third are faulty. | On five machines no gap was over 2.2 s. On one machine, **a gap was 5.8 s.** | [`chaos replace-all`](../results/handovers.md) |
| 39 members censor a draw. | It was registered within 305 s. | [several](../results/draws.md) |
| The beacon halts for an hour. | It was on schedule again in under 12 minutes. | pause 40 members |
| A store holds five years of history, with part of the shares. | It opened in 196 ms, and a read's p99 was 2.7 ms. | [`experiments/layouts`](../../experiments/README.md) |
| A mirror answers reads. | A read cost 0.8 to 1.03 times nginx's CPU on 4 or 8 cores, and 0.67 to 0.76 times on 32. | [several](../results/speed.md) |
| One stranger floods a mirror. | Lag p99 rose from 38 ms to 89 at worst, and **missed** its target in four runs of nine. Full buffers took 695 MiB. | [`lab/scripts/floods.sh`](../results/storms.md#one-stranger-against-one-mirror) |
| Mirrors get three times what they can serve. | Streams stayed on time. Reads **missed** the target of 80% of capacity, at 59 to 70%. | [`lab/scripts/overload.sh`](../results/storms.md#three-times-too-much) |
| Dieharder tests the draws' generator twice. | Of 228 lines, seven were weak and none failed. In 80 more runs of one test, one line of 2,400 failed. | [`lab/scripts/dieharder.sh`](../results/dieharder/README.md) |
