# Results on several machines

These measurements need more than one machine. Most were made once, so they do not show how much runs vary.
[The journal](../several-machines.md) says what they taught us, and [the laboratory's page](../../lab/README.md#several-machines)
says how to spread a run over hosts. *Lag* is the time from a round's due time until a reader has it. A *waiter* is a
reader that holds a request open for each round.

| measure | target | result |
| --- | --- | --- |
| [five regions](#five-regions), 39 down: p99 lag at members with readers | 200 ms | 135 ms |
| the same: p99 lag at waiters in the farthest regions, over the trip that a quorum's shares need | 1.5 | **Missed:** 1.6 to 1.8 |
| the same with no member down | 1.3 | **Missed:** 1.5 |
| [a mirror's machine falls silent](#faults-under-40000-real-clients), under 40,000 clients over TLS | 500 ms, and no read fails | 395, 363 and **647 ms** in three runs. No read failed |
| 40,000 clients reconnect at once over TLS | 1 s | **Missed:** 2.3, 3.9 and 2.7 s. One to three rounds later, all were on time again |
| one round is 1.5 s late, under the same clients | they recover | The next round took 0.4 to 1.0 s, and the one after was on time |
| [1,000,000 reads a second and 120,000 waiters](#a-million-reads-a-second) | all answered | All were, by 12.6 cores of mirrors, or 17.1 over TLS |
| [240 members](#larger-committees): healthy, with 79 dead, and with 79 attacking | a round every 5 s | The longest gaps were 2.4, 2.2 and 2.5 s |
| 500 members | the same | No client had a round later than 0.7 s. **Some members were up to 8.2 s late** while a block was voted on |

## The machines
All were virtual machines with AMD EPYC processors and 4 GiB of memory a core. Three things about them affect the figures.

- **They shared their hosts.** They usually lost 1 to 6% of their time to the host, and at times over 20%.
- **Their network was a tunnel,** run by one thread on each machine, with a queue of 2,000 packets. It dropped part of any larger
  burst, and TCP sends a lost packet again only after 200 ms or more. So the high rates of reads came from a load on the mirror's own machine.
- **Their clocks were set by one machine's** every 4 s. Of the corrections, 99% were under 0.4 ms.

The commands below leave out `--dir`, `--bin` and the lists of hosts.

## Five regions
The commit was `c83ff6f`. Each region had a machine of 8 cores for its 24 members. A second such machine ran two mirrors, pinned to four of
its cores, and a fifth of the full load, pinned to the other four. So a mirror had two cores for 4,000 waiters and 30,000 reads a second, which is what
[the guide](../../docs/OPERATING.md#a-mirrors-cores-and-memory) asks for. Each mirror followed three members of its own region. The round trips
between regions were those of [the laboratory's table](../../lab/chaos/harness/network.go), from 70 to 200 ms, and 0.1% of packets were lost each way.

    tallylab bench --members 120 --uplink none --mirrors 10 --clients 1 --rounds 96              # healthy
    tallylab bench --members 120 --uplink none --mirrors 10 --clients 1 --rounds 96 --down 39
    tallylab load --genesis genesis.json --url A --url B --rate 60000 --waiters 8000 --start T --duration 120s    # in each region

No design can deliver a round sooner than the one-way trip from the 81st nearest live member. All times are in ms. The last column is from an earlier run,
at `2816312`, before reads paused during a broadcast. It had as many machines and cores, but other ones, and longer windows.

| members down | region | that trip | members with readers: p50, p99 | waiters: p50, p99 | waiters' p99 over the trip | the same, earlier |
| --- | --- | --- | --- | --- | --- | --- |
| none | eastern North America | 60 | 70, 105 | 91, 145 | 2.4 | 2.1 |
| | western North America | 70 | 79, 132 | 100, 152 | 2.2 | 2.2 |
| | Europe | 95 | 102, 109 | 118, 139 | 1.5 | 1.8 |
| | South America | 95 | 104, 128 | 118, 143 | 1.5 | 1.8 |
| | Asia | 100 | 110, 123 | 126, 150 | 1.5 | 2.0 |
| 39 | eastern North America | 80 | 92, 133 | 115, 160 | 2.0 | 1.7 |
| | western North America | 85 | 95, 129 | 121, 156 | 1.8 | 1.8 |
| | Europe | 100 | 108, 132 | 126, 160 | 1.6 | 2.0 |
| | South America | 100 | 113, 151 | 130, 164 | 1.6 | 1.9 |
| | Asia | 100 | 111, 150 | 133, 182 | 1.8 | 1.7 |

With 39 down, the p99 over all members with readers was 135 ms, and the slowest took 170. It had been 521 ms at `698e004`, so a lost packet no longer holds a round up.
No delivery was missed and no read failed. The machines lost up to 14% of their time to their hosts, and the two North American mirror machines lost most.
Every load reported that it had too little CPU at the peaks, although it used only 1.0 to 1.3 cores on average. So a few ms of each figure are the load's own.

**Where the time goes** in the three far regions, with no member down:

| step | ms |
| --- | --- |
| the trip | 95 to 100 |
| until a member serves the round, in the usual round | 7 to 10 |
| until the mirror's first waiter has it | 4 to 6 |
| until 99% of its waiters have it | 24 to 30 |
| what the worst rounds add, at the p99 of the whole run | 6 to 12 |

So the usual round alone comes to 1.4 times the trip, and the broadcast is the largest part of the excess. With 39 down every live member is needed, so any one
that is slow delays the round, and the worst rounds add 20 to 35 ms.

**More cores for the mirrors do not close the gap on these machines.** For 50 s of each run we halved the load, which is like doubling the mirrors. The broadcast then took 13 to 24 ms.
But the far regions' p99 was 141 to 152 ms with no member down, and 145 to 197 with 39 down, because a few slow rounds decide it. The figures of 1.5 and 1.8
at `698e004` were taken with another layout and another load generator, so they cannot be compared with any of these.

## A million reads a second
The commit was `da3ae2d`. One machine ran 120 members. Each of ten others ran a mirror on four cores, and a tenth of the load on four more, for 60 s.

    tallylab load --genesis genesis.json --url MIRROR --rate 100000 --waiters 12000 --start T --duration 60s --save FILE
    tallylab load merge FILE...

| | plain | over TLS |
| --- | --- | --- |
| reads answered, and reads refused or failed | 60,002,630 and 0 | 60,009,681 and 0 |
| deliveries missed, of 3,240,000 | 0 | 0 |
| cores that the mirrors used on average, of their 40 | 12.6 | 17.1 |
| lag: p50, p99 | 59, 121 ms | 80, 178 ms |
| read time: p50, p99 | 0.6, 45 ms | 0.8, 639 ms |
| a mirror's peak memory | 73 MiB | 255 MiB |

Over TLS, the waiters were still connecting during the first two rounds. After those, the p99 of a round's reads was 52 to 168 ms. In the plain
run, five of the ten loads reported that they had too little CPU, so some of the read time is theirs. The chain was under 100 rounds old, so every read of an old round came from memory.
Mirrors share nothing but their upstreams, so each further machine adds as much as the last. One took about 1.3 cores for its 100,000 reads a second and 12,000 waiters.

## Faults under 40,000 real clients
One machine of 8 cores ran 120 members. Ten such machines each ran 4,000 copies of the Go client, with its default settings and the URLs of all the mirrors.
Together they waited for every round, and made 4,000 reads a second. Ten machines of 4 cores each ran a mirror over TLS, beside a load of 33,400 reads a second.
So nine mirrors carried the full 300,000.

    tallylab clients --genesis genesis.json --ca cert.pem --url URL,... --clients 4000 --rate 400 --start T --duration 104s --reconnect 7s
    tallylab load --genesis genesis.json --url MIRROR --rate 33400 --waiters 0 --start T --duration 104s

There were three faults, each just before a round:

- **Every client reconnects.** The flag `--reconnect` cuts all their connections.
- **One round is 1.5 s late.** We paused 40 members for 2 s.
- **One mirror's machine falls silent.** We ran `ip route add blackhole` there, for the clients' and the members' machines.

The table has the slowest delivery of the fault's round, and then of the rounds after it. The first column had a run for each fault. The others had all three in one run, 40 s apart,
with members and mirrors of `c83ff6f`. [The journal](../overload.md) says what changed in the client between them.

| the client's commit | `5a954c8` | `c83ff6f` with the change of `094b8cd` | `14db309` | `04b9487` |
| --- | --- | --- | --- | --- |
| reconnection | 4 to 37 s by process, for many rounds | **2.3 s**, 0.4 | **3.9 s**, 3.1, 1.6, 0.4 | **2.7 s**, 0.8, 0.4 |
| late round, with its 1.5 s | 11 s, then up to 21 s | 2.1 s, 0.4 | 2.6 s, 1.0, 0.4 | 2.2 s, 0.4 |
| silent machine | 283 ms | 395 ms | 363 ms | **647 ms** |
| the slowest of all other rounds | 283 ms | 772 ms | 850 ms | 627 ms |
| the clients' failed reads | 5,532 and 3,752 of about 120,000 each, and none with the silent machine | 17 of 415,866 | 8 of 415,421 | 11 of 415,751 |

In the last run the load of reads began only after the reconnection, to show what the mirrors do with their cores to themselves. No delivery was missed in any run.

**The collapse is gone, but a reconnection still misses its second.** The clients now opened 53,000 to 87,000 connections to replace 40,000, and their machines sent 42,000 to 60,000 packets again,
because the tunnels dropped them. A lost first packet costs a second. Waiters that ask only one mirror took 1.34 s at `5a954c8`, with a p50 of 0.6 s, so this network
probably cannot meet the target with any client. But the Go client is slower than they are. In the last run its slowest delivery took 0.9 to 1.5 s in seven processes, and 2.7 s in one.
The cut itself takes time, and in the other two processes it came after most clients had the round. That happened in three processes of the first new run too, which made those runs milder.

**The few failed reads** came from one process in each run. Its first failure was for want of files, since its 4,000 clients could open only 20,000 between them.
None failed while the mirror was silent.

**The silent machine is within the noise of these runs.** In most rounds the slowest client took 250 to 400 ms with no fault at all. The round that took 647 ms was slower than usual in every process,
even at the median. We did not find out why.

**The mirrors had no cores to spare,** since each shared its four with the load and the tunnel. The load's own reads took up to 1.4, 3.3 and 0.9 s in the three runs. The silent mirror refused some of them, once it had fallen behind.

An earlier try, at `da3ae2d`, had only six mirrors, and collapsed before any fault was made. [The journal](../several-machines.md#three-connections-a-client) explains that.

## Larger committees
Each run had the default settings for its size, for which `tallyglass genesis` gives no warning. Four mirrors followed three members each, and there was no load.
Every answer was verified and compared, none came early, and afterwards every honest member that was up held every round.

    tallylab bench --members 240 --mirrors 4 --uplink none --rounds 300 --warmup 270s
    tallylab bench --members 240 --mirrors 4 --uplink none --rounds 300 --warmup 250s --down 79
    tallylab bench --members 240 --mirrors 4 --attack everything --rounds 510 --warmup 240s
    tallylab bench --members 500 --mirrors 4 --uplink none --uplink-mbit 2000 --rounds 300 --warmup 240s

| | 240 | 240, with 79 dead | 240, with 79 attacking | 500 |
| --- | --- | --- | --- | --- |
| commit | `dad9e90` | `da3ae2d` | `5a954c8` | `1a2943d` |
| machines, and the cores of each | 4 of 8 | 4 of 8 | 7 of 8, and 3 for the attackers | 30 of 3 |
| minutes measured | 10 | 10 | 17 | 10 |
| longest gap between rounds, at any reader | 2.4 s | 2.2 s | 2.5 s | **8.7 s** |
| lag at clients: p50, p99, most, in ms | 113, 191, 238 | 18, 53, 176 | 28, 311, 340 | 29, 309, 652 |
| lag at members with readers, likewise | 127, 207, 570 | 15, 51, 179 | 25, 317, 515 | 28, 577, **8,177** |
| CPU a member a round | 41 ms | 31 ms | 147 ms | 39 ms |
| bytes that a member sends, and receives, a round | 60 and 60 KB | 27 and 27 KB | 68 and 506 KB | 135 and 135 KB |
| a member's memory, and the peak of any | 71 and 132 MiB | 69 and 155 MiB | 78 and 179 MiB | 125 and 956 MiB |
| the least time that was sealed ahead | 856 s | 817 s | 53 s | 1,367 s |

**The healthy 240 were slower than those with 79 dead.** They sent twice the bytes, which suggests that they never stopped sending every share to everybody.
[The journal](../several-machines.md#a-crowded-network-stays-crowded) gives the likely reason.

**With 79 dead,** we also stopped the other 161 after the run, and started them again. Within half a minute each had served the same bytes for all 303 rounds, and the beacon was on time.

**With 79 attacking,** every honest uplink was capped at 100 Mbit/s, and the CPU figure includes the cost of imitating that. The order of one height was rigged, so that one attacker was
its first maker and the other 78 its first proposers. That is twice as long a run as the schedule allows for. The height took 13 min 46 s, and no round waited for it. Members called agreement
stopped for the last minutes of it. The run ended two minutes later, so it does not show the sealed rounds being fully replenished. It shows that no value came early, but it is far too short to test for bias.

**At 500,** some members fell up to 8 s behind during the votes on a block, which happened twice. The two machines with the worst delays had almost no idle time then, with 17 members on 3 cores.
Each mirror had another upstream that was on time, so no client noticed. The members were told that their uplinks carried 2 Gbit/s, where the schedule assumes 434 Mbit/s, to shorten the start.

**512 members on 6 machines of 8 cores failed** (`2816312`). The tunnel that we examined was saturated and had dropped about a quarter of its packets. Links broke, rounds came several seconds late, and one block was
still undecided after five minutes. We stopped the run.

### What would stop 1,000
We have not run 1,000. These figures are calculated from the schedule, and the first is the one that stops it.

- **The size of a block.** An epoch's encrypted shares grow with the members times its rounds, and a block may hold 8 MiB. So an epoch stops growing at 128 rounds, which is 4 min 16 s,
  while agreement keeps getting slower. At 1,000 a block no longer outlasts a somewhat unlucky height, and `genesis` warns that faulty members could stall the beacon. It gives no warning up to 512.
- **The maker's uplink.** One member sends the whole block to all the others. That is 2 GB at 500 members and 8.5 GB at 1,000, for which the schedule assumes 1.7 Gbit/s.
- **The disk.** Encrypted shares take 50 KB a round at 1,000, or about 2 GB a day.

Opening rounds is not the limit. At 500, the usual round still reached clients in 29 ms.
