# The results before the whole target was run

This is the page of results as it stood at `68920fde`, when each figure came from another commit. [The present one](../../docs/RESULTS.md) has the newer figures. Every miss is in bold. *Lag* runs from a round's due time until a client has verified it, and *p99* is the time within which 99% came.
[The glossary](../../docs/ARCHITECTURE.md#glossary) explains other words.

Unless a row says otherwise, it is one run, in which 120 members, their mirrors and all clients shared one virtual machine of 32 EPYC cores. Its host sometimes took cores away.
Install the commands with `CGO_ENABLED=0 go install ./cmd/...`. Below, `bench` stands for `tallylab bench --members 120 --uplink none`, and `chaos` for `tallylab chaos --members 120`.
The benchmarks' mirrors followed a third of the members, so add `--upstreams 40` to repeat a run at 120.

## The promise check
`lab/promises/run.sh full` plays 18 minutes of faults against 3,204 real clients, and judges what they got by [the list of promises](../../docs/PROMISES.md).
On d04e1be9, which is older than the present fixes, all 62 promises that it can judge were kept, over 1.5 million delivered rounds and as many reads. The longest gap between rounds was 2.3 s at the beacon, and 4.6 s at a client that lost all its datagrams.
The clients borrowed the members' idle cores. **With 500 on each core, they were 16.6 s late after a halt.** [The journal](promises.md) has every run.

## Fault scenarios
`.ci/run faults` plays every scenario at 7 members. At 120, `chaos` passed `everything`, `bad-pieces`, `pause`, `kill` and `crooked-tickets`, on 10 to 14 cores.
**`worst-order` failed twice on a crowded machine,** and passed once. `upgrade` switched protocol on time, but **its script then failed** by a mistake of its own.
[The rest were not played](scenarios.md) at that size on the present protocol.

## The bias experiment
Over 100,000 rounds, 39 colluders of 120 left their chosen bit at 0.4989, where 0.5 ± 0.005 is promised. The same attacker drove three weakened beacons to 0.84, 0.65 and 0.61.
The rounds came from 32 networks side by side, with 8 cores each and a short period. [The journal](bias.md) has the report.

    tallylab bias --dir DIR --networks 32 --rounds 3125 --period 400ms --epochs-per-block 1 --timeout 6s --lookahead 48s --warmup 60s
    tallylab bias pool RECORDS...

## The whole target at once
A beacon and [a chain for draws](../../docs/OPERATING.md#a-chain-for-draws) ran together, each with 39 of its 120 members dead. The clients held *leases*, by which mirrors push rounds over UDP.
**The load was scaled down,** from a million clients and 300,000 reads a second, and it lasted only 40 s. No answer was wrong.

| load | p50; p99 | lost |
| --- | --- | --- |
| 250,000 simulated clients: lag | 89; 207 ms | none |
| 100,000 reads a second, over TLS | 4; **430 ms,** where 100 are the target | none |
| 1,000 draws a second, until the result | 29.3; 49.2 s | none |

    bench --mirrors 24 --shipped --leases --xdp --clients 2 --waiters 250000 --rate 100000 \
        --read-warmup 4s --down 39 --lookahead 206s --warmup 40s --rounds 20 &    # as root
    tallylab draws --preset draws --members 120 --mirrors 3 --uplink none --warmup 40s --for 80s --fault dead

## Five regions
120 members and ten mirrors ran on 40 virtual machines, up to 200 ms apart there and back, with 16,670 waiters and 125,000 reads a second. Rounds with and without a head start for shares took turns, and no answer was wrong.
The hosts took up to half of a machine, and **0.2% of the reads were lost,** all at that one. *Calm* leaves out the periods, about a third, in which a mirror's machine lost 5% or more.
[The journal](../opening-at-the-speed-of-light.md) has the command, three earlier runs, and where the time goes.

| lag in ms | target: p50; p99 | p50; p99; p99.9 | calm | without the head start |
| --- | --- | --- | --- | --- |
| healthy | 70; 100 | **72; 207;** 401 | 68; 93; 101 | 118; 242; 356 |
| 39 dead | 95; 130 | **97; 172;** 227 | **97; 152;** 162 | 135; 207; 295 |
| and 0.5% of packets lost singly | p99 160 | 96; **176;** 217 | 95; 133; 143 | 137; 215; 270 |
| and as many lost in bursts of 20 ms | p99 300 | 98; 174; 260 | 94; 143; 158 | 139; 213; 254 |
| 39 freeze, with every chosen upstream among them | 95; 130 | **98; 199;** 389 | **95.2;** 115; 119 | 131; 217; 422 |

A round cost a healthy member 62 ms of CPU and 618 packets there. Among 300 members it cost 94 ms and 1,336.

## Lag against clients and members
Each mark is a run of about 12 rounds, and lines join the medians. The *baseline* is the first version that did the whole job. [The journal](side-by-side.md) has every run and its flags.

![Lag against waiting clients](../../docs/lag-clients.svg)
![Lag against members](../../docs/lag-members.svg)

**The series are no fair race,** since each version ran under its own load generator. The comparison under a common one failed to start.
The release's slow runs, with 1,000 clients and with 200 members, are unexplained, and may come from a short warm-up. To draw the plots again:

    go run -C experiments ./plot ../journal/results/side-by-side.csv ../docs

## Beside Nchan and nginx
These are microseconds of a server's CPU, in three alternate runs. A read had four cores, and a delivery one, with 15,000 clients.

| work | the other server | a mirror | command |
| --- | --- | --- | --- |
| a read | nginx: 15.7, 19.8, 19.3 | **18.3, 22.9, 22.9** | `lab/scripts/reads.sh cpu` |
| a read over TLS | nginx: 29.2, 38.4, 40.1 | 23.2, 31.3, 30.1 | the same |
| a delivery by stream | Nchan: 15.9, 18.6, 20.0 | 16.2, 18.4, 18.0 | `experiments/copies/run.sh nchan http` |
| a delivery by lease, without AF_XDP | Nchan: 15.9, 19.6, 19.7 | 10.9, 14.7, 17.2, which **misses** half of Nchan's | `experiments/copies/cable.sh nchan lease` |

## A million clients on leases
These clients are simulated, but their packets are really delivered. They open no first stream. [The journal](../a-million-clients.md) has the faults' runs, of which the hang and the quarter predate the present order of sending. As root:

    bench --mirrors 24 --waiters 1000000 --shipped --leases --xdp --clients 2 --lookahead 206s --warmup 24s --rounds 12

| case | target | result |
| --- | --- | --- |
| lag p99, in three runs | 250 ms | **Missed in two:** 252, 260 and 246 ms. Every round was delivered. |
| the mirrors' cores, in those runs | 16 | 13.4 to 13.6 |
| `--faults dies,hangs`: the slowest client is later by | 150 ms | 140 and 137 ms, but **515** when the hung mirror came back |
| `--faults quarter`: the slowest client | 1 s | 960 ms |
| `--faults crash`: every client is on time | 3 s | **Missed:** 12.3 s. Real Go clients beside them were at most 2.5 s late. |

## A million parked streams
A mirror and [its keeper](../../docs/KEEPER.md) had eight cores. For lag and CPU, a kernel program stood in for all but 2,000 TLS clients. The host slowed each row's worst run.
[The journal](../a-million-streams.md) has the commands, which need a patch to the laboratory.

| case | target | result |
| --- | --- | --- |
| lag p99, with seals and 3,300 visitors a second | 350 ms | **Missed:** 467, 467, 565 and 844 ms |
| without visitors; and with 1% loss | | 356, 360 and 582 ms; 393, 447 and 496 |
| CPU for a copy, without visitors | a third of Nchan's, in the same runs | **Not shown:** 3.6, 3.6 and 4.7 µs, without Nchan |
| memory for a stream | 1.5 KB | 1.2 KB |
| all clients real: lag p99; CPU for a copy | | **1.1 s; 7.5 µs** |
| their mirror restarts and crashes, also with 1% loss | no stream broken | None broke, and every byte was right. |
| the host dies: all are back | 90 s | **Missed:** 445,000 after 209 s, on a slowed host. A crowd of 250,000 took 86 s. |

## Delivery over HTTP
Here 40,000 simulated clients each keep eight TLS streams, as the shipped ones do, beside 300,000 reads a second. That fills the machine.
[The laboratory's page](../../lab/README.md#the-benchmark-under-load) has the commands, and [the journal](../full-cores.md) the limits.

| case | target | result |
| --- | --- | --- |
| 24 mirrors: lag p99; read p99; their cores | 70 ms; 100 ms; 8 | **[Missed](../first-copies-first.md) in two runs:** 112 and 121 ms; 803 and 1,065 ms; 12.0 and 12.6 |
| 24 mirrors, for 30 rounds | nothing lost | Nothing was lost in one run, and the longest gap was 2.2 s |
| five mirrors, with places for under half of the streams | nothing lost | Nothing was lost, and the longest gap was 2.1 s |
| all 24 crash: the slowest client | 4 s | **[Missed](../bugs/KB21-briefs-load-loses-reads.md) in [three runs](../back-after-a-crash.md#against-the-old-code-in-turn):** 5.4 to 9.7 s, and 1.1 to 3.4 million reads were lost |
| other faults of mirrors, or a halt | 150 ms to 5 s | **Not shown** at this size |
| instead, plain long polls at 24 mirrors: lag p99; read p99 | 87 ms; 100 ms | **100 ms**; 87 ms |
| instead, 200,000 single streams on 16 cores of relays: lag p99 | 300 ms | 291 ms. When they arrived three times as fast, **2% were missed.** |
| instead, plain reads a second on 16 cores | 1,000,000 | **Not shown.** The load filled its 13 cores and lost reads, while the mirrors took 14.4. |
| a mirror's memory for a TLS stream | 10 KB | 8.1 to 9.9 KB, and 5 KB in the kernel |

## Postmarked tickets
120 organisers sold 1,000 tickets a second, on [40 machines](../../lab/README.md#several-machines) in five regions. Time runs from an order to its verified result, and no ticket failed in these runs.
Hosts took up to 28% of a mirror's machine, which may explain the misses. [The journal](../postmarks-in-five-regions.md) has every run, and one that **colluders halted** at the short lookahead.

    tallylab bench --dir run --members 120 --uplink none --sites 5 --hosts ... --mirrors 20 --mirror-hosts ... \
        --lookahead 166s --warmup 24s --rounds 90 --tickets 1000

| case | add | target for the p99 | p50; p99 | lag p99, and its rise (at most 10%) |
| --- | --- | --- | --- | --- |
| healthy members | | 10 s | 8.06; 9.04 s | 117 ms, **20%** |
| 39 dead | `--down 39` | 10 s | 8.08; 9.06 s | 132 ms, **27%** |
| 39 colluding | `--attack wrong-postmarks --lookahead 382s --warmup 50s --rounds 180` | 10 s | 8.09; 9.06 s | 119 ms, **14%** over 39 dead without tickets |
| listed organisers, while a stranger floods | `--slip-flood 400` | 12 s | 8.06; 9.04 s | 88 ms, none |

## History
These are for 120 members, on one EPYC core, with a year of rounds and a cold cache. Each row had one or two runs. [The journal](../a-year-of-history.md) has the commands, and the memory.

| work | target | result | five years on 32 cores, calculated |
| --- | --- | --- | --- |
| a nightly `export` | 1 minute | 10 s of CPU, after one year | |
| `verify` | 10,000 rounds a second | 11,200 to 12,100 | 5 minutes |
| a new mirror's refill | 10,000 | **Missed:** 6,700 to 8,100 | |
| `audit --depth transcripts` | 1,100 | **Missed:** 770 | 1.5 hours |
| `audit` | 250 | **Missed:** 232 to 241 | 4.5 hours |
| old rounds from a mirror, uniform | 15,000 | **Missed:** 9,800 | |
| old rounds from a relay, by Zipf | 2,000 | **Missed:** 1,170 | |
| a new client after 7,199 handovers: Go; TypeScript | 5 s | **Missed:** 5.8; 27 s. On eight cores, 2.1; 13.8 s | |
| the same, with what it has kept | 1 s | 0.4 s; **missed:** 1.5 s | |

## A chain for draws
Here 120 organisers submitted 1,000 draws a second, with bursts of 10,000. Time runs from a submission to its verified result, and no draw failed. [The journal](../chain-for-draws.md) has every run.

    tallylab draws --preset draws --members 120 --mirrors 3 --regions --warmup 22s

| case | add | target for the p99 | p50; p99 |
| --- | --- | --- | --- |
| healthy members | `--for 10m` | 35 s | 23.4; 29.2 s |
| a series of games, from its round's due time | | 250 ms | 79; 111 ms |
| 39 dead | `--fault dead --for 3m` | 50 s | 27.7; 47.5 s. Rounds were up to 12 s late. |
| 39 colluding | `--fault just-in-time --for 4m` | 90 s | 27.1; 48.4 s. Rounds were up to 19 s late. |
| 39 censoring | `--fault draw-censors --for 3m` | 90 s | 31.1; 53.0 s. Rounds were up to 5 s late. |
| listed organisers, while a stranger floods | `--flood 20 --for 90s` | 12 s more | 24.1; 29.2 s |

A beacon beside it should be no slower. That is **missed:** its lag p99 rose from 14.8 ms to 26.0 on shared cores, and to 15.5 on separate ones.

## A member's cost
With no load, a round costs each member 20.5 to 22.9 ms of CPU, and lag p99 is 11.7 to 13.1 ms. The last release took 35.2 and 16.1.
The targets, 0.6 and 0.8 of those, are **not shown to be met.** Peak memory is 102 MiB, **up from 68.**
Those are two runs of `bench --lookahead 166s --warmup 14s --rounds 15`.

The times below are on one core, from `go test -run - -bench Costs ./internal/crypto/dealing`. Each is the best of three or four runs, of which the worst took up to 1.6 times as long.
The last column is one run. [The journal](../a-members-cost.md) has their floors.

| members | 120 | 300 | 1,000 |
| --- | --- | --- | --- |
| make a block; if a dealer cheats | 0.32 s; 0.61 | 2.3 s; 3.7 | 33 s; 51 |
| check a block | 50 ms | 146 ms | 590 ms |
| deal; decrypt an epoch's shares | 5 ms; 10 | 9 ms; 24 | 49 ms; 42 |
| open a round from shares | 1.6 ms | 4.2 ms | 11 ms |

## Larger committees
Each honest member could send 100 Mbit/s. The attacks were [spread over](../../lab/README.md#several-machines) 76 and 254 machines. [The journal](../three-hundred-members.md) describes those, and has every run.

| members | cores for each | target | result |
| --- | --- | --- | --- |
| 300 | 0.11 | lag p99 100 ms | 89 ms, but **0.6 to 58 s** in four runs where the host took 17 to 41% |
| 300, with 99 dead | 0.16 | the same | 70 ms |
| 300 in five regions, with 99 attacking | 0.5 | gaps of 4 s; 1 GiB | 2.9 s at readers, but 4.3 s at a member without any; 192 MiB |
| 1,000, with 333 attacking | 1, or 0.5 for an attacker | gaps of 5 s | **Failed: no block was agreed in 11 minutes.** |

    tallylab bench --members 300 --mirrors 2 --warmup 140s --rounds 60    # and with --down 99
    tallylab bench --members 300 --attack all-and-pieces --mirrors 5 --clients 1 --warmup 130s --rounds 235
    tallylab bench --members 1000 --attack all-and-pieces --mirrors 6 --clients 1 --warmup 420s --lookahead 1340s --rounds 325

On a fake clock, a flooded member fetched a block in 17 s among 300 members, in 69 s among 500, and **not within four minutes among 700.**

## Coming back
Add these flags to `bench --lookahead 166s --warmup 14s --mirrors 2 --waiters 100`. [The journal](../returning-quickly.md) has the details, and slower runs on a busy host.

| measure | target | result | flags |
| --- | --- | --- | --- |
| all members restart: until a mirror is on time | 3 s | 2.1 s | `--faults restart` |
| a backlog at a mirror, on 16 cores | 50 rounds a second | **Missed:** 39 | `--lookahead 572s --warmup 44s --faults halt=160s` |
| 39 fall silent under load: the worst round's lag p99 | 300 ms | 109 ms | `--read-warmup 4s --mirrors 5 --rate 300000 --waiters 40000 --faults members` |
| they restart together | 300 ms | **Missed:** 369 ms | the same run |

## What safety costs
Where only waiting or refusing can rule out a wrong answer, Tallyglass waits or refuses. One silent mirror delays a client's first answer, and any after a break, by 0.75 s, and a server that starts in a halt refuses `latest` until it has caught up.
The journal lists [all such costs](before-side-by-side.md#what-safety-costs), and [their reasons](../what-the-fixes-cost.md).

## Measured only on earlier code
[These figures](before-side-by-side.md#measured-only-on-earlier-code) **have not been repeated:** slow links, lost disks, a siege, replacing every member, an hour's halt, floods, overload and the generator's statistics.
They include **three misses.** Replacing every member on one machine left a gap of 5.8 s, a flood raised lag too far in four runs of nine, and overloaded mirrors served 59 to 70% of their capacity, not 80%.
