# The promises, checked from the outside

Two checks record what clients get while servers fail. [The promise check](#the-promise-check) uses the shipped clients, and [the outside checker](#the-outside-checker) has code of its own.

## The promise check
[The promise check](../../lab/README.md#the-promise-check) plays a fixed timetable of faults, and judges what clients got against [the list of promises](../../docs/PROMISES.md).

### With the guard, postmarks and five more faults
The question for 32 cores: does the final code keep its promises at 12 and at 120 members, with its default guard? The check needs ten quiet cores for the first, and 32 for the second.

**What changed in the check.** Nine steps and eight verdicts were added, with 22 planted faults. The time limit grew by the 480 s that those steps were expected to take. No earlier limit or seed changed, but two things run differently in the earlier steps:

- Two more offices sell postmarked tickets throughout, and every server lists their keys.
- Members have the default guard, with all six mirrors in `restore-from`. So in `all-lose-data` each may now fetch the past by itself. Its old form, where only one can, is `one-member-restores`, which is played only at 12 members.

#### The final run at 120 members
`lab/promises/run.sh full f8799fc2` ran once, in 29 minutes on 32 EPYC cores of a virtual machine that did nothing else. That commit has the product of cef68ca0.
Its 3,192 Go and 12 TypeScript clients, with 25 more by name, had 2,488,899 rounds and made 2,573,919 reads. There were 557 claims.

**Every row of the list that it judges was kept, and no answer was wrong. Two of the stronger verdicts were broken,** both by bugs that were already open. The judge caught all 109 planted faults for which the record had a place.

| verdict | which | what the record shows |
| --- | --- | --- |
| kept | 84 | |
| **broken** | P31+ | In `mirror-waves`, 2 of 23,060 rounds were late, by up to 536 ms where 350 are allowed. That fits [YP1](../bugs/YP1-waves-outrun-the-pauses.md), and was not traced. |
| **broken** | P55+ | With three of six mirrors dead, 2 of 1,468 look-ups took 7.8 and 17.3 s, until a fourth came back ([KB13](../bugs/KB13-draws-wait-for-a-majority.md)). |
| unsure | P43+, P48+ | Two and four checks were late while the cores were full. |

#### The final run at 12 members
`lab/promises/run.sh small f8799fc2` then ran once, in 27 minutes on 24 of those cores. Its first seconds, in which it built, overlapped the other run's judging.
Its 1,392 Go and 8 TypeScript clients, with 25 more by name, had 995,895 rounds and made 1,336,764 reads. There were 483 claims.

**No answer was wrong, but P56 was broken, and so were the same two stronger verdicts.** It kept the other 87, and none was unsure. The judge caught all 115 planted faults.

| broken | what the record shows |
| --- | --- |
| P56 | One registration took 158 s, where five blocks are 150 s. It was confirmed. The two upgrades restarted every member in turn three times meanwhile ([UP6](../bugs/UP6-registering-outlasts-five-blocks.md#beside-restarts)). |
| P31+ | 5 of 23,411 rounds were late, by up to 599 ms. Three were in `mirror-waves`, and two in the waves of `name-servers-die`. That fits YP1 too. |
| P55+ | One look-up of 1,171 took 17.3 s, while half of the list was dead (KB13). |

| the worst wait | at 12 | at 120 | limit |
| --- | --- | --- | --- |
| between the beacon's rounds (P20) | 2.3 s | 2.4 s | 5 s |
| between a Go client's rounds (P30) | 3.3 s | 4.4 s | 5 s |
| for a round after a quorum's return (P24) | 3.5 s | 7.2 s | 60 s |
| that one bad mirror cost a Go client (P31) | 169 ms | 194 ms | 350 ms |
| until restarted members voted (P16+) | 21.2 s | 24.5 s | 60 s |
| for a block beside f + 1 slow disks (P25+) | 15.6 s | 33.0 s | the lookahead |
| for a postmarked ticket (P85d) | 2,088 ms | 2,993 ms | 3,100 ms |
| of a parked stream (P87+) | 2.3 s | 2.3 s | 3 s |

- **P30 and P85d have little slack at 120 members.**
- **The new steps are thin.** Each run has one block on slow disks, one dead guest, and 20 plain parked streams. P1+ sees only what `status` says, and no disk is old in that step.
- The machine was never idle, so neither the tests that need `-crowded` nor `.ci/run large` were played with these runs.

#### Trials
**Six trials of single steps** ran on four cores that other tests had filled, with the product of 68920fde and a crowd cut to about 20 in all but the first. Their times say nothing.
Three starved and were stopped, or gave up as P16 does after three minutes. The others found three faults in the new steps, and none in the product:

- The keeper parked none of the plain readers. They were the mirror's neighbours, and it leaves a stream with a route of its own in the kernel.
- The check read `votes` from the wrong place in `status`, so it saw no member vote. That also made "no vote beside a dead guest" pass for nothing, which only the failure of its counterpart, P16+, showed.
- The judge missed the planted fault for name servers, which delayed a client's first round too and so left no gap. It now spares that round.

**Both sizes side by side,** on 22 and 10 cores of the virtual machine, were a wrong guess at saving time. They ran 1264a746, which has that same product, and were stopped after eight minutes, since the product had changed. No answer was wrong.

| size | broken | unsure | what the record shows |
| --- | --- | --- | --- |
| 120 | P85d | P49, P31+, P43+ | 2 of 68 sales took 12 s, as the members took up a new committee. Their 11 cores were full for all that time, and a round was up to 3.9 s late at one member. On 16 cores it did not happen. |
| 120 | P55+ | | One look-up took 8.5 s, as above. |
| 12 | P43+ | P37, P31+ | In 4 of 531 checks beside three bad mirrors, a TypeScript client had its round up to 258 ms after the good ones, where 250 are allowed. In the three rounds that were looked at it was the same client, which fits a low rank that it kept ([CK2](../bugs/CK2-bad-mirror-keeps-its-rank.md)). |

### With the stronger words, tiles, offices, moves and upgrades
Nine steps and [13 stronger verdicts](../../lab/README.md#the-stronger-words) were added. No earlier step, limit or seed changed, but two offices and a reader of tiles now run beside all steps.

**A trial on c9d503f3** played the new steps and seven others on three shared cores, with a crowd of 40, and without the check's minimum of cores or its meters. So its times say nothing of the product.
Clients were up to 83 s late, which broke P30, P32, P33, P35 to P38, P44, P45, P49, P30+, P31+ and P36+. No answer was wrong, and no ticket was lost.
It was too short for a final tile, or for P56's planted fault. The new steps were then put in another order, which saves one wait for a block.

**The whole of `small` ran once on 587aba33,** on ten cores of a machine that others used. Its report ends so:

    kept       79
    UNSURE      3  P37 P49 P31+
    NOT TESTED  0
    BROKEN      0
    The judge caught 92 planted faults and missed 0. For 1 the record had no place.

**That run's "kept" for P55+ does not count.** All its timed look-ups came from clients that had run for minutes, so it missed [KB13](../bugs/KB13-draws-wait-for-a-majority.md). A new client now makes one while half of the list is dead.

**It ran once more on 4a2e564b,** still without that step: 79 kept, P31 and P37 unsure, and P31+ broken, which is [YP1](../bugs/YP1-waves-outrun-the-pauses.md). The judge caught all 93 planted faults.
The same tester kept a record of three clusters of 7 or 8 members, through 494 rounds, 239 faults and 17 handovers, and played known bugs beside it. Of 302 promises, 114 were kept, at least in part, 1 was unsure and 166 were not exercised.
21 were broken, most of them by ZC1 and ZC2, and the rest by K4, KB13, G7, CL3, UP6 and YP1.

### At 12 members, since `bd7d54a`
Each ran once, on a machine that others used. The check has not been run at 120 members since d04e1be9.

| commit | kept | broken | unsure, since the cores were full |
| --- | --- | --- | --- |
| 0a120dd0 | 62 | none | none |
| d89be898 | 60 | none | P37, P49 |
| c12e9de1 | 61 | none | P33 |

On c12e9de1 a tester's own checker also judged about 2,570 rounds and 270 faults, in four clusters of 7 to 11 members with the guard against old disks on. No round, seal, draw or ticket was wrong or lost.
P42 broke [once](../remainders.md). That tester's other runs found UO1 and UP3 to UP6.

### At 120 members, with pieces and a relay
`lab/promises/run.sh full fb16899f` ran once, on 32 EPYC cores of a virtual machine, with 3,120 Go and 12 TypeScript clients. It recorded 1,378,975 delivered rounds, 1,417,378 reads and 310 claims.
A stray build shared the cores for half a minute, and ended before round 1.

**No promise was broken, 56 were kept, and three were unsure.** The judge caught all 46 planted faults.

| unsure | checks | what the record shows |
| --- | --- | --- |
| P32 | 851 | The crowd was 6.2 s late after all servers were killed, and 16.6 s after the halt. The 120 timed clients were 0.8 and 2.6 s late. |
| P36 | 2,570 | At the same two moments, the crowd's reads took over 5 s or timed out. |
| P34 | 10 | As 1,500 clients arrived, nine reads **failed** within 0.7 to 3.6 s, because all six mirrors reset their connections. One more took 5,015 ms. |

The first two come from the check's division of cores. In a halt, each read of the latest round goes to all six mirrors. That took the crowd from 45% of its six cores to 95%, and to 100% once a mirror ignored reads.
It is 0.2% of a core for each client, which no real client would notice. Meanwhile the members' 16 cores were under 30% busy.

The third is the product's, and the full cores only excused it. The mirrors have two cores in that step, and drop handshakes that have waited. The Go client took a dropped handshake as that mirror's last word, though its caller would have waited 10 s.

### What changed in the check after that
No limit, load, step or seed changed. These were added:

- **Users borrow cores.** At 120 members the crowd may also use eight of the members' cores, and the timed users three, and they go first there. A late answer is excused only while both their own and the borrowed cores are full.
  Giving those cores away for good would have starved the members, whose 16 are full whenever they vote or restart.
- **48 Go clients hold leases** through the whole timetable, under the same limits as the timed clients. Hostile mirrors falsify or hold back their datagrams too. All other users are kept on streams.
- **24 Go clients list only two relays,** of which one also lists the lying upstream.
- **Four steps follow the others.** All datagrams are lost; a relay dies; both hang in turn; and both restart, one beside a near upstream that replays the first rounds.

Two trials at 12 members on ten cores played some of the steps, before the client was mended. The first broke nothing, but three checks of P33 and P37 were unsure, and it was too short to show P56's planted fault.
It also showed a wrong guess: that users who lose their leases would have more connections. They had 191, from 238, because idle ones were closing after the halt. The judge now goes by their lag.
The second trial lent cores to the users, and **broke P34** with two reads that failed as above.

### At 120 members, with leases and failing relays
`lab/promises/run.sh full d04e1be9` ran once, in 18 minutes on the same machine, with 3,192 Go and 12 TypeScript clients. In that commit, a read keeps its turn when a mirror drops its handshake.
It recorded 1,491,369 delivered rounds, 1,545,768 reads and 324 claims.

**All 62 promises that a record can judge were kept, and none was unsure.** The judge caught all 59 planted faults. The other 42 rows rest on tests of their own.

| the worst wait | before | in this run | limit |
| --- | --- | --- | --- |
| between the beacon's rounds (P20) | 2.7 s | 2.3 s | 5 s |
| for a round after a quorum's return (P24) | 4.8 s | 4.8 s | 60 s |
| that one bad mirror cost a Go client (P31) | 167 ms | 104 ms | 350 ms |
| of the crowd, after all servers were killed | 6.2 s | 0.8 s | 5 s |
| of the crowd, after the halt | 16.6 s | 1.8 s | 5 s |
| of a relay or its clients (P100) | | 4.5 s | 5 s, or 6.8 s to start on a slow link |
| between rounds, as all datagrams were lost (P101) | | 4.6 s | 5 s |

- **The crowd's gain comes from its borrowed cores.** The product's work in a halt did not change, so 500 clients that really share one core would still be late.
- **P101 has little slack.** A client on leases got one round 2.6 s after a mirror had it.
- **One run says little of P34's fix,** since the failure was rare, and the first trial missed it too. The fix has a test in `client/overload_test.go`.
- **P90's own part of the record is thin,** with six answers from relays that had just started. Their clients' reads count under P91 and P100.

### Earlier runs
Each row is one run of `small`, with 12 members, six mirrors and about 1,300 clients.

| commit | broken promises |
| --- | --- |
| `023d439`, before [the bugs](../README.md#bugs) were fixed | P1, P4, P13, P14, P22, P30, P32, P34, P35, P36, P42 and P44 |
| a first draft of the fixes | P20, P30, P32, P36, P37, P42, P44 and P70 |
| `76c7357`, with most of the fixes | P30, P32 and P44. It kept the other 55 that it can judge. |
| `cf67b38` | P20, P30, P32, P42, P44 and P70 |
| `37fcd2d`, with intents and a stream from every mirror | P35, P36 and P38. P30, P32 and P33 were unsure. |
| `613398c`, with part of the fix for that | P36. P30, P32 to P35 and P38 were unsure. It kept the other 51. |
| `4b12f14` | P34. P30, P32, P33, P35 and P36 were unsure. |
| `d0a4f99`, with more of that fix, on only ten cores | P49. P32 to P37 were unsure. |
| `9b76a66`, on cores that other tests shared | P49. P31, P32, P35, P37 and P38 were unsure. |
| `50c0523`, with [R18](../bugs/R18-furthers-crowd-the-seconds.md)'s fix | **None.** It kept 52. P30, P32, P34, P35, P36 and P49 were unsure. |
| `25e1d27`, on twelve cores of its own | **None.** It kept all 58 that it can judge. |
| `9c2b740`, with the fixes of AX1, AQ1, C2, FO2 and slow clocks, on the same cores | **None.** It kept all 58. |
| `a9bb5fd`, on twelve cores of its own | **None.** It kept 57. P32 was unsure, since one of its 62,059 checks was late while the cores were full. |
| `5168e16`, with notices and hearings, on twelve cores of its own | **None.** It kept all 58. |
| `a61cffd`, with [feeds](../checking-feeds.md), on twelve cores | **None.** It kept all 58. The worst wait of P32 was 1.1 s. |
| `037d511`, with the present rules for feeds, on twelve cores of its own | **None.** It kept all 58. |
| `72f45646`, with blocks in pieces and a relay, on twelve cores of its own | **None.** It kept all 59, over 544,783 delivered rounds and 731,561 reads. |

The halt that broke P20 and P70 was [M3](../bugs/M3-empty-disk-halt.md). A promise is *unsure* if something was late while the cores were full. At `50c0523` that was so of 73 checks.
Most were [R12](../bugs/R12-crowd-collapses.md): 400 Go clients on each core were up to 11 s late after all their mirrors had restarted. At `25e1d27` and `9c2b740`, the worst waits of P32 were 4.9 s and 4.4 s, where 5 s are allowed.
Since `d0a4f99`, a waiting Go client answers reads of new rounds from its streams. About 97% of the crowd's reads end so, and P35 and P36 thus put less load on the network than before.

**The first run at 120 members** came before notices and hearings were built (`full`, at `8d6684d`), with 3,120 Go and 12 TypeScript clients on 32 cores that did nothing else. None of 1.4 million delivered rounds was wrong.

| verdict | promises |
| --- | --- |
| kept | 52. The beacon's longest gap was 2.3 s, and 2.0 s while 39 members restarted together. |
| **broken** | P49, in one check of 2,008. A second stream had its round after 324 ms ([UP1](../bugs/UP1-second-stream-late.md)). |
| unsure | P30, P32, P35, P36 and P38, with 463 checks that were late or failed while the cores were full. The crowd, with 500 clients on each core, was 8 s late after all servers were killed, and 14 s late after a halt ([R12](../bugs/R12-crowd-collapses.md)). |

## The outside checker
[The outside checker](../../lab/check/blackbox/README.md) records what clients and organisers send and get back while members and mirrors fail, and judges the record against 26 promises.
Its page lists those and the faults. It was written from the documents, with none of the product's code. Every figure here is measured, on virtual machines with EPYC cores.

**No client got a wrong or early value, no confirmed draw was lost, and no ID had two plans.** With no more faulty members than are allowed, no wait for a round was longer than 2.7 s.
The runs below kept every one of the checker's promises that they tried. Two other checks failed:

- At 120 members, [second streams kept to their delay](#the-delay-of-second-streams-was-missed-at-120-members) in 98.2% of cases, where the limit was 99%.
- In a trial at 4 members, [a mirror with no upstream left answered 503](#where-the-checker-asks-too-much), which the API prescribes and the checker forbids.

### The runs
Runs A, B and D are of commit `1a23ab3`. Runs C and E are of `b1c1cc6`, which has the same code for members and mirrors, and differs only in the clients and the page.
The checker reads with code of its own, so none of this tests the shipped clients.

Each run was made once at its commit, with the default settings, and went on until every server had served a block from after the last fault. Each mirror knew one more upstream
than may be faulty. Thirty draws began each minute, and every tenth was sent as 200 rival plans through different servers.

| run | members | faults | requests | IDs | different claims | promises that were tried |
| --- | --- | --- | --- | --- | --- | --- |
| A | 7 | all eleven | 192,554 | 158 | 4,562 | all 24 kept |
| B | 9 | renewals and a motion, with faults over each handover; wipes, a kill of all, and old disks | 201,655 | 169 | 4,786 | all 24 kept |
| C | 31 | the same | 1,214,149 | 281 | 7,911 | all 24 kept |
| D | 31 | all eleven | 1,088,153 | 254 | 7,452 | all 24 kept |
| E | 120 | [power cuts, lost disks and lost upstreams](#at-120-members) | 2,194,446 | 483 | 13,668 | all 23 kept |

Runs A, B and D were also made at `b1c1cc6` and at `3da0776`, and those six runs kept every promise that they tried. That makes 7.6 million requests in all.
The servers changed once more, in `0c7d085`, where reads pause for every broadcast. All eleven faults were then played at 7 and at 9 members, and each run kept the 24 promises that it tried.

These were the longest waits. A draw's wait runs from the sending of its claim until a client has its stamp, and is taken only where no fault was near.

| run | a block covers | for a draw, of so many | for a round from any server | for a round from a server that was left alone | for a round after a quorum's return |
| --- | --- | --- | --- | --- | --- |
| A | 20 s | 38 s, of 4 | 2.0 s | 2.1 s | 1.9 s |
| B | 24 s | 49 s, of 21 | 2.0 s | 2.1 s | 0.5 s |
| C | 56 s | 117 s, of 23 | 2.1 s | 2.4 s | 0.9 s |
| D | 56 s | 99 s, of 15 | 2.0 s | 2.1 s | 4.7 s |
| E | 60 s | 139 s, of 193 | 2.6 s | 2.7 s | 2.6 s |

In the six other runs, the longest wait after a quorum's return was 5.8 s, at 31 members.

Each of those claims was in the first block that began 3 s or more after it was sent, and the block after that confirmed it. By the clock that can be a little **more than two blocks' time**,
since the second block has to be agreed and fetched.

Runs A and B shared 4 cores, and runs C and D had 8 each. The commands were `bin/blackbox --bin bin/tallyglass --seed 1`, and then:

- for run A, `--nodes 7`;
- for run B, `--nodes 9 --plan renew,cross,reseat,cross,wipe,kill-all,rollback,calm`;
- for run C, `--nodes 31 --rate 2000 --plan renew,reseat,cross,wipe,kill-all,rollback,calm`;
- for run D, `--nodes 31 --rate 2000`.

### At 120 members
Five machines each ran 24 members on 6 cores, and three of them had a seventh core and a mirror with 40 upstreams. The checker [watched from a sixth machine](../../lab/check/blackbox/README.md#on-many-machines), with
`--plan given,given,given,given,given,given --rate 2000`. Chrony kept the clocks in step, and the largest offset that it logged was 1.2 ms. A power cut here drops every write that was not synced.
The faults were these, in turn:

1. One machine lost power for 20 s, while 15 members on another were paused. That is 39 members and a mirror.
2. Of one mirror's 40 upstreams, 20 were paused and 19 were killed, for 20 s. That mirror was still held to a round every 5 s.
3. The three mirrors were told to stop and were started again, one at a time. The 24 members on the last one's machine went with it.
4. Every member and mirror lost power at once, for 18 s.
5. Twenty-four members lost all but `secret.key`, and a mirror lost its folder.
6. Two machines lost power for 40 s, which halted the beacon. One came back with data folders that were three minutes old, its mirror's among them.

No process ended by itself. The checker did not try handovers, `restore`, flipped bits or lost signing records at this size.

### What streams promise
The checker follows only a plain stream. So in every run a separate recorder kept four more at each server: one in each role with no `count`, a first with `count=1`, and a second with `count=3`.
Its record was judged against [the specification](../../docs/SPEC.md#10-http), by limits that were fixed beforehand. A server was excused from the limits on time, and from
keeping its connections, around its own faults. That recorder is not in this repository.

| what was checked | checks in run E | result in all eleven runs |
| --- | --- | --- |
| Every stream has the same bytes for a round, skips and repeats none, and gives none early. `Last-Event-ID` wins over `from`. | 238,128 | kept |
| The line `retry: 1000` comes first, within 1 s. | 81,526 | kept, but narrowly: the slowest took 0.98 s, in run E |
| A stream is never silent for 3 s, even in a halt. | 320,253 | kept; the longest silence was 2.7 s |
| A heartbeat comes no sooner than 2.25 s after the event before, and never from a server that is 6 s behind another. | 5,032 | kept |
| A stream ends after exactly `count` events, and its connection takes another request. | 80,898 | kept |
| A second stream has a new round within 1 s of the first. | 51,702 | kept |
| In 99% of cases, that delay is from 100 to 250 ms. | 51,702 | **missed** in run E; 99.6% or more in the others |

#### The delay of second streams was missed at 120 members
The specification says that a server writes to second streams 120 to 200 ms after first ones. In run E, the reader saw a median of 120 ms, but 902 delays were under 100 ms, and 34 were over 250 ms.

- In the short cases, the first stream was usually late. It came a median of 101 ms after the due time, against 52 ms otherwise, while the second came at 177 ms, against 171 ms.
  No second stream had a round sooner than 140 ms after it was due.
- The long cases reached 418 ms. All were in two rounds at the end, while the checker was asking every server for its whole history.

The likely cause is that the busy machines and their network held packets back. **That is an inference,** since only the reader's times were recorded.

### Standbys, and a mirror that stops
The checker reads at every member, so none is ever quiet, and no standby answers late. One more run, of `b1c1cc6` at 31 members, therefore left the members alone and read at one mirror, which knew 11 upstreams.
It tried what [the guide](../../docs/OPERATING.md) says of upstreams and of stopping, and all of that held.

| what was done | what the readers got |
| --- | --- |
| The three chosen upstreams were paused at once. | One round came 217 ms after it was due, and the next nine within 12 ms. The mirror replaced all but its first upstream. |
| All upstreams but one standby were killed. | One round came after 211 ms, and the next nine within 8 ms. |
| The mirror was told to stop, with 6,000 streams, half a second before a round. | It refused a new connection 0.1 s later, and closed the last stream after 2.4 s. All 3,441 streams that were still open half a second after the round was due had got it. |
| The mirror was started again. | It answered 503 to streams for 0.15 s, and then gave the newest round. |

None of the runs on this page used TLS, a full mirror, a flood, or an upstream that lies. [The other results](README.md) cover those.

### Where the checker asks too much
In a trial of `b9f28a1`, with `--nodes 4 --seed 99 --plan halt --aim 0s --rate 100`, the promise `readable` failed in 136 of 973 checks. The two members that were stopped happened to be the only upstreams
of two mirrors, which then answered 503 for `latest`. [The API](../../docs/openapi.yaml) prescribes that, because such a mirror cannot tell a halt from being cut off.
The checker does not know a mirror's upstreams, so it makes no exception, and it has been left as it is.

### Can the checks fail?
The checker's test doctors real records in 56 ways, and each promise must be broken by at least one. A real record of streams was doctored in 12 ways, and each was caught.
The checker also found two real flaws in the servers, which are mended: see [the journal](../checking-draws-from-outside.md).
