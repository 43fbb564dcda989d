# A crowd of clients under faults

This page judges what 40,000 copies of the shipped Go client get while mirrors, networks, certificates, clocks and the beacon fail.
[The laboratory's page](../../lab/README.md#a-crowd-under-faults) says how to repeat the runs. The limits and the timetables were fixed before the first run.
**Every run here is from before `0c7d085`,** when a client kept two streams at most. None has been repeated since clients keep [one from every mirror](../bugs/G8-two-streams.md).

| what clients are promised | limit |
| --- | --- |
| A client never gives a wrong, repeated or misordered round, and all get the same bytes. | none in any run |
| A new round comes every 5 s, while enough mirrors work to carry the crowd. | no client waits 5 s, through an hour of `lab/load/crowd/random.sh 1 3600` |
| One mirror that dies, hangs, lies or holds rounds back is hardly noticed. | the slowest client is at most 250 ms later than the slowest in health, and no read fails |
| A crowd that starts within 2 s recovers. | from 15 s on, every round is on time, which is at most 250 ms later than in health |
| A new client makes few handshakes, and a late round causes almost none. | 4 for a client; 0.1 for each client |
| Mirrors can restart in turn, and certificates can be renewed. | no round is 250 ms later than in health, and no read fails |

**In short.** No client gave a wrong, repeated or misordered round in any run, or missed one on the machines described here. A crowd that starts together is on time within seconds, and a late round causes almost no handshakes.
**The hour's 5 s were missed once,** when the beacon itself was late. One failed mirror and a rolling restart stayed within their limit with the whole crowd, but not in every smaller run, and a death just after late rounds never did.
Reads fail when several mirrors are faulty at once. A client that reads before it watches still makes a storm at the start.

## The machines, and what they cannot show
One host of 8 cores ran 120 members. Each of ten mirrors had three cores of a host of five, the default 18,000 places, 40 upstreams and a P-256 certificate. That outlasts one lost mirror by
[the guide](../../docs/OPERATING.md#a-mirrors-cores-and-memory), which now asks for twelve where three may fail, as they do in the hour. Sixteen hosts each ran 2,500 clients, which watched every round and made 8,000 reads a second between them.
A few clients made most of those, and the busiest of each host made 37 a second. `tallylab load` made 300,000 more reads a second, on the mirrors' own hosts. Those do not move when a mirror fails, and are not judged here.

- **Clients share work.** Those of one process check each signature and opening once between them, and fetch no genesis. Each parses and hashes its own copy, and that time is inside the lag.
- **The generator is in every figure.** It needs about 100 ms to take a round in 2,500 times. Its *stall* is how long one of its ready goroutines waited for a core.
- **The machines were virtual,** with EPYC cores, of which their hosts often took 5 to 30%. The network was a tunnel with no added delay, and we lengthened its queue to 20,000 packets. All clients were in one /24. Chrony kept the clocks in step.
- **The clients have their defaults,** but for a function that counts refused lies, a counter of handshakes, and the wrong clocks of the hour.

## An hour of random faults
The commit was `4649b34`, "Keep reads at the mirror that serves them", and the clients' hosts had 5 cores each. The timetable has 480 steps, and all were played. Mirrors died, hung, restarted, lied, delayed or held back rounds,
lost their upstreams, lost 5% or all of their packets, and had their certificates expire, up to three at once. Clients' hosts lost 2% of their packets, and 2,000 clients had clocks that were up to a minute wrong.
Rounds were up to 1.7 s late, and 39 members hung or crashed. The hour was run once.

| measure | result |
| --- | --- |
| deliveries; missed; wrong | 72,000,000; 0; 0. Clients refused 99,832 lies |
| the longest wait | **Missed: 7.5 s,** in one round, in which every client waited over 5 s |
| the longest wait in the other 1,799 rounds | 4.85 s. Some client waited over 4 s in 17 of them, and over the aim of 2.5 s in 147 |
| the slowest client of a round | 325 ms in the median round |
| failed reads, of 28,803,534 | 12,355 just after that one round, and **923** in 20 other rounds |
| the slowest read | It took 5 s or more in 65 rounds. The generator gives a read 10 s |
| handshakes | 142 for each client |
| the generator's stall | 100 ms or more, on some host, in 160 rounds; 576 ms at the most |

**The miss was the beacon's.** At 2,936 s, no client had the round until 4.35 s after it was due. Four seconds earlier, 39 crashed members had started again, on the one host that ran all 120. That host then had almost no idle time,
and lost 17 to 31% of its time to its own host. Members on machines of their own would not share that work, but this run does not show it. The slowest client had the round 1.5 s after the fastest.

**The other long waits are close to the limit by design.** A client whose two mirrors fail together, while one of them still sends heartbeats, looks for others about 4.6 s after its last round. That leaves 0.4 s to find one.

**Reads fail when several mirrors do.** The worst case was 696 reads in 26 s, with one mirror lying, one cut off from its upstreams and one with an expired certificate. All but one were on two of the sixteen hosts,
which suggests a few busy clients whose retries or handshakes were used up. We did not trace them.

## One fault at a time
These runs play [`crowd-rows.txt`](../../lab/load/timetables/crowd-rows.txt). Old is `43095a1`, whose clients poll, and whose mirrors had three upstreams. Times are the slowest client's lag in ms, unless a row says otherwise.
Those in bold miss their limit. *Health* is the worst of ten rounds with no fault, and one slow round among those makes the limit easier: at `3ab710b` six of the ten were under 310 ms.

With all 40,000 clients, each commit was run once. The clients' hosts had 8 cores in the first two runs, and 5 in the last. `3ab710b` is "Give each stream a connection of its own, and have a running client ask two mirrors at a time".
`1a23ab3` is "Have a stuck stream keep its place while it dials again". Its servers' code is that of `4649b34`.

| | old | `3ab710b` | `1a23ab3` |
| --- | --- | --- | --- |
| the crowd starts: seconds from the last arrival until all are on time | **16** | 2 | 1 |
| handshakes in its first three rounds: the mean, and the most of one client | **9.2, 45** | 2.7, **5** | 2.8, **8** |
| health | 454 | 532 | 445 |
| a mirror dies | **959** | 650 | 613 |
| hangs | **2,121** | 314 | 544 |
| lies | 292 | 368 | 533 |
| holds rounds back | 388 | 483 | 526 |
| loses all its packets | 341 | 388 | 395 |
| every certificate is renewed | 212 | 238 | 276 |
| a rolling restart, one mirror every 8 s | **1,708** | 672 | 585 |
| handshakes for each client, when a round is 1.5 s late | **1.4** | 0.04 | 0.03 |
| three rounds are 2.5 s late: the longest wait | 4,744 | 4,622 | 4,660 |
| a mirror then dies | **1,020** | 770 | **1,230** |
| failed reads, of 2.4 million: at the start, and later | 588, 4 | 0, 0 | 0, 0 |
| the slowest read when a mirror dies or restarts | 3,771 | 4,885 | 3,253 |

Old and new then took turns, three times each, with 4,000 clients on two hosts of 5 cores. Each of the ten mirrors had 1,800 places and a host of one core, which is more than a tenth of the cores. New is `4649b34`.

| | old | new |
| --- | --- | --- |
| the crowd starts: seconds until all are on time | 15, 15, **17** | 3, 3, 5 |
| handshakes in its first three rounds: the mean | **6.6, 7.1, 6.0** | 2.6, 2.6, 2.9 |
| the most of one client | **17, 18, 13** | 4, 4, **9** |
| health | 139, 495, 387 | 234, 303, 311 |
| a mirror dies | 255, 331, 256 | 410, 416, **628** |
| hangs | 263, 247, 211 | 443, 433, 420 |
| lies | 209, 172, 372 | 395, 472, 441 |
| holds rounds back | 199, 214, 321 | 447, 420, 464 |
| loses all its packets | 328, 271, 275 | 396, 371, 479 |
| every certificate is renewed | 239, 219, 266 | 233, 349, 352 |
| a rolling restart | **500**, 306, **644** | **819, 768, 658** |
| handshakes for each client, when a round is 1.5 s late | **1.4, 1.4, 1.5** | 0.03, 0.04, 0.03 |
| three rounds are 2.5 s late: the longest wait | 4,977, **5,102, 5,221** | 4,692, 4,607, 4,591 |
| a mirror then dies | **446, 1,172, 1,531** | **627, 795, 743** |
| failed reads, of 240,000: at the start | 1,239, 1,016, 1,376 | 0, 0, 8 |
| later | 0, 4, 14 | 0, 0, 0 |

- **The limit rests on a noisy baseline.** A usual healthy round had 230 to 350 ms with the whole crowd, and against the lower figure most single faults and the rolling restart would miss.
  The generator stalled for 180 to 300 ms in several of the slowest rounds, among them that of the 1,230.
- **In a small crowd, one failed mirror costs the new client about 170 ms more than the old.** It then has its rounds from a second stream, which mirrors write to 120 to 200 ms late.
- **Clients do not return to a mirror that has come back.** After five single faults at `3ab710b`, five mirrors were full, and three held under 8,000 connections. So a rolling restart moves most clients several times, at 7 handshakes each.
- **The old crowd's start is partly the generator's.** Its handshakes stalled the generator for up to 2.7 s. The old clients did not collapse after late rounds, as they had with fewer places.
- **A client that calls `Latest` before `Watch` asks every mirror for its lineage.** When 4,000 such clients of `1a23ab3` started together, they made 7 handshakes each, and were on time only after 11 s.
  **Nearly half waited over 5 s, and 260 reads failed.** That is one run. So a service should begin to watch before it reads.

The first runs gave each host of clients or of a mirror only 4 cores, and starved both. There the old crowd needed about 45 s to be on time, and the new client of `5a0c4c7` had not recovered after 44 s.
[The journal](../real-crowds.md) has those runs.

## One stranger against one mirror
`lab/scripts/floods.sh` gives a mirror two cores, default settings and TLS. 5,000 honest clients wait for each round with long polls, and newcomers connect ten times a second, half of them from the stranger's own /24.
Old is `bcfa001`. New is `46159d2`, "Let a mirror past a member's spent rate for handovers too". They took turns, three times each, for five rounds a run, over loopback. The waiters verify nothing.

The targets are a lag at p99 of at most 1.5 times that with no flood, and 250 ms for a newcomer's first answer. Times are in ms, and those in bold miss.
Each run is compared with the run of the same series that had no flood.

| certificate | the stranger | lag p99, old | new | slowest newcomer, old | new |
| --- | --- | --- | --- | --- | --- |
| RSA-2048 | does nothing | 44, 38, 59 | 60, 45, 37 | 41, 37, 57 | 60, 41, 38 |
| | replays a hello on 12,000 connections | 204, 50, 45 | **214**, **76**, 40 | never | 216, 52, 50 |
| | pipelines `/healthz` on 2,000 | 2,781, 1,716, 4,497 | **115**, 47, **72** | never | 160, 152, 120 |
| | sends key updates on 1,000 | never | **135**, **93**, **127** | never | **363**, 214, **412** |
| | holds 12,000 streams | 121, 127, 163 | 43, 53, **99** | 3,247, 4,467, 3,662 | 102, 89, 111 |
| P-256 | does nothing | 47, 45, 41 | 51, 80, 44 | 41, 41, 31 | 36, 67, 40 |
| | replays a hello on 12,000 | 68, 220, 54 | 58, 81, **100** | 2,175, 3,492, 1,950 | 62, 72, 100 |
| | pipelines `/healthz` on 64 | 3,976, 2,326, 2,190 | **225**, 55, 50 | 2,968, 1,550, 807 | 215, 62, 56 |
| | pipelines ranges of 100 rounds on 64 | 176, 97, 90 | 66, 58, 59 | 150, 100, 90 | 54, 56, 73 |

**The target for the lag was missed in 10 runs of 21,** and that for newcomers in two. The machines were virtual, and their hosts at times took the mirror's cores away: in six of those ten runs for over 2.5 s of about 35,
and in some runs with no flood as well. In the other four the host took little, and the lag was 1.7 to 3.4 times as long. Under hellos the lag is no better than that of the old mirror, which kept newcomers waiting for seconds or for ever.

At `e4da16e`, "Compare every mirror's lineage before a draw is run", a client may save up 12 TLS records where it had 24, and reads may go on during a broadcast. Three floods were repeated there, without the old mirror.
No newcomer then missed its target, and the lag missed in 4 runs of 9.

| certificate | the stranger | lag p99 | with no flood | slowest newcomer |
| --- | --- | --- | --- | --- |
| RSA-2048 | sends key updates on 1,000 | 64, **89**, **72** | 49, 38, 39 | 199, 126, 125 |
| P-256 | replays a hello on 12,000 | **72**, 76, 61 | 41, 58, 67 | 68, 99, 75 |
| | pipelines `/healthz` on 2,000 | **65**, 62, 54 | 41, 58, 67 | 128, 122, 105 |

### What a stranger can pin
Here the stranger has 17,800 connections over TLS with P-256. The figures are in MiB, and the kernel's are the most of a sample in each period. The guide asks for 2,048.

| the stranger | old: kernel | process | new: kernel | process |
| --- | --- | --- | --- | --- |
| sends what is not read, behind a held request | 1,865, 1,890, 1,919 | 338, 355, 364 | 135, 143, 146 | 255, 268, 266 |
| asks for 400 ranges on each, and reads nothing | 381, 387, 353 | 604, 674, 713 | 233, 224, 222 | 462, 453, 417 |

The largest sum was 695 MiB, where it had been 2,283.

## Three times too much
`lab/scripts/overload.sh` starts two mirrors of one core each, with TLS, and a crowd that stays throughout. A surge joins it for a minute. The clients are those of `tallylab load`, which follow the shipped clients' rules of their own commit.
Old is `bcfa001`, and new is `2086c69`, "Count open files as well as places". They took turns, three times each. Each kind of certificate had a virtual machine of 8 cores.
The targets are that the mirrors serve 80% of their capacity, that the crowd stays on time, and that all is well 10 s later.

**Three times the reads.** The crowd is 5,000. Capacity is what one run of 10 s served over 300 connections: 142,000 a second for old and 140,000 for new with RSA, and 172,000 and 185,000 with P-256.
The surge is 430,000 or 555,000 reads a second, over a connection for each 100.

| | RSA, old | new | P-256, old | new |
| --- | --- | --- | --- | --- |
| thousands of answers a second | 111, 100, 110 | 98, 88, 92 | 133, 116, 114 | 126, 110, 109 |
| as a percentage of capacity | **78, 71, 78** | **70, 63, 66** | **77, 67, 66** | **68, 59, 59** |
| the crowd's lag p99 in its worst round, in ms | 89, 82, 70 | 103, 83, 78 | 60, 76, 145 | 61, 75, 74 |
| read p99 10 s later, in ms | 29, 29, 36 | 36, 135, 69 | 30, 35, 31 | 25, 41, 27 |

The crowd missed no round, and no read failed afterwards. **The 80% is missed, and the new mirror served 4 to 17% fewer reads than the old in every pair.** We do not know the cause of that difference.
Most of the shortfall comes from the number of connections, and not from the overload: offered only its capacity over as many, the new mirror served 81,000 and 121,000 a second, in one run each. A profile showed no work that was wasted, but for RSA handshakes of readers who changed mirrors.

**Three times the clients.** Each mirror has 5,000 places, which suits 5,000 clients between them. The crowd is 4,000, and the surge 11,000 more.

| | RSA, old | new | P-256, old | new |
| --- | --- | --- | --- | --- |
| clients that got each round, on average | 9,904, 9,800, 9,795 | 9,984, 9,980, 9,995 | 10,117, 10,128, 10,082 | 9,994, 9,994, 9,990 |
| the crowd's lag p99 in its worst round, in ms | 504, 145, 148 | 72, 62, 86 | 193, 158, 188 | 162, 88, 81 |
| thousands of connections that the surge completed in its minute | 56, 46, 48 | 2.9, 3.0, 1.4 | 342, 283, 268 | 1.1, 1.2, 1.3 |

All three targets are met. The crowd missed no round, and no read failed afterwards. There are 10,000 places, so at any time 5,000 of the surge had none.

The worst rounds in both tables leave out the crowd's first two, which came before the surge. With RSA the crowd was then still connecting, and had a lag of up to 3.2 s with the old mirrors and 1.3 s with the new.
