# Lag in five regions

One machine has no distance, so it could not tell us where the lag of a real beacon goes, or what its tail is made of when 39 members are dead and packets are lost.
We also wanted each of three changes' gain by itself: (a) a head start for up to 41 members, (b) shares sent as datagrams too, and (c) less work after the 81st share. Two more came up on the way.

**Four fifths of the lag is distance, and the mirror's broadcast is most of the rest.** So little helps but waiting for fewer shares. A head start gained about 20 ms, and nothing with 39 dead.
A second secret with a threshold of 40 gained 30 to 40 ms either way, though only its timing was tried. Datagrams between members did little for clients. Shares sent straight to mirrors helped most when upstreams died.

Times are ms after the due time, and are measured unless they are called calculated. The code was e9cccf82 with throwaway switches and probes, which are not in this tree.

## The runs
Thirty virtual machines of 4 cores had four members each, 24 to a region. Ten others each had a mirror with 79 upstreams on 2 cores, and its load on 3 more.
The laboratory's matrix of delays was imitated, as was random loss. The variants took turns round by round, in a shuffled order.

| run | TLS waiters, and reads a second, in all | deliveries | reads | wrong, missed or failed |
| --- | --- | --- | --- | --- |
| 1: the brief's whole load | 40,000 and 300,000 | 36 million | 542 million | 0 |
| 2: the guide's load for each of 24 mirrors | 16,670 and 125,000 | 11.8 million | 177 million | 0 |

Every round was verified and every copy compared, and none was early. The figures have these limits:

- **A difference under about 15 is noise.** A p99 rests on 29 to 75 rounds, and on 6 for *the moment*.
- The clocks were corrected every 2 s, and were off by 0.6 at p99 and 1.5 at most. Uneven paths could hide another 0.6.
- Each client had one mirror, on loopback, and lost no packets.
- The host took 4% of a typical machine, and up to 16%. Such machines also differ in speed.

The *39 dead* were killed, evenly over the regions. In *the moment*, 39 members freeze just before a round, and they include all that any mirror has chosen.

## The time, beside the limit
Both limits are calculated. That of *distance* is the trip from the 81st nearest live member to the farthest region. The hardware's adds three measured costs: an opening (2), a broadcast (27 in run 1, and 12 in run 2) and verifying (1).

| | distance | run 1: limit | p50 | p99 | run 2: limit | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| healthy | 100 | 130 | 114 | **153** | 115 | 109 | **130** |
| 39 dead | 100 | 130 | 125 | **163** | 115 | 117 | **145** |
| 39 dead, 0.5% loss | 100 | 130 | 127 | **194** | 115 | 117 | **156** |
| the moment | 100 | 130 | 131 | 197 (see the last section) | 115 | 142 | **227** |

Below, a cell has when half, 90% and the last had finished in the median round, and in brackets the last of any round. The moment is from run 2, and the others from run 1.

| phase | healthy | 39 dead | with loss | the moment |
| --- | --- | --- | --- | --- |
| timer fired | 0.2, 1.1, 7 (22) | 0.2, 0.8, 4 (14) | 0.2, 0.9, 5 (76) | 0.2, 0.7, 4 (5) |
| share left | 0.9, 2.0, 9 (47) | 0.7, 1.5, 5 (26) | 0.8, 1.8, 7 (93) | 0.7, 1.4, 5 (6) |
| 81st share at active members (at the moment: openers) | 96, 103, 105 (127) | 103, 108, 112 (140) | 108, 491, 540 (963) | 102, 106, 106 (110) |
| opened | 98, 105, 112 (129) | 105, 111, 114 (144) | 107, 127, 162 (346) | 105, 109, 109 (113) |
| saved | 99, 108, 118 (212) | 106, 113, 119 (168) | 109, 134, 168 (348) | 106, 109, 109 (117) |
| saved at quiet members | 304, 325, 330 (424) | 312, 346, 355 (437) | 312, 353, 368 (616) | 151, 184, 187 (258) |
| at mirror | 100, 107, 108 (112) | 107, 112, 113 (137) | 108, 115, 117 (200) | 130, 152, 163 (211) |
| checked and saved | 102, 109, 111 (117) | 109, 114, 116 (185) | 110, 117, 122 (201) | 132, 159, 165 (213) |
| written to client | 111, 131, 147 (195) | 121, 138, 153 (242) | 124, 142, 164 (246) | 143, 176, 192 (232) |
| verified | 113, 134, 149 (201) | 124, 140, 156 (247) | 126, 146, 171 (275) | 145, 180, 196 (234) |

## Where the time went
We traced each delivery back to the share that completed it. A cell has the mean over the first 90% of deliveries, and in brackets that over the last 1%.

| | healthy | 39 dead | with loss | the moment |
| --- | --- | --- | --- | --- |
| waiting: distance (calculated) | 82.6 (92) | 92.5 (95) | 92.7 (97) | 92.8 (100) |
| waiting: the last share is later than that | 1.6 (2) | 4.9 (13) | 6.5 (**38**) | 2.7 (0) |
| waiting: the opening comes from another region | 0 (0) | 0.1 (7) | 0.3 (**17**) | 26.9 (**106**) |
| computing: the member opens | 2.0 (2) | 2.0 (2) | 2.1 (2) | 2.2 (3) |
| disk: member | 1.1 (1) | 1.2 (1) | 1.2 (1) | 1.7 (1) |
| sending: member to mirror | 1.6 (4) | 1.9 (4) | 2.2 (4) | 1.9 (1) |
| computing: the mirror checks and renders | 1.4 (3) | 1.3 (2) | 1.3 (2) | 1.3 (1) |
| disk: mirror | 1.4 (5) | 1.5 (**22**) | 1.7 (4) | 1.7 (1) |
| sending: writes to earlier clients | 13.2 (**41**) | 14.0 (**35**) | 14.4 (**39**) | 6.5 (15) |
| waiting: in the client's socket | 1.2 (**14**) | 1.3 (5) | 1.4 (7) | 1.3 (1) |
| computing: the client verifies | 1.3 (2) | 1.3 (1) | 1.2 (1) | 1.3 (1) |
| total | 107 (165) | 122 (185) | 125 (212) | 140 (230) |

In health that makes 80% waiting, 14% sending, 4% computing and 2% disk. A write took 13 µs of CPU, with the receiver's side, which loopback charges to the writer.

| case | why the last were last |
| --- | --- |
| healthy | They were far away, late in a broadcast, and on a machine that stalled. In the mirrors' slowest 1% of rounds the host took 47% of the machine, against the usual 1%. |
| 39 dead | The same, but now every live member is needed. Where the last share was over 20 late, the host was typically taking 45% of its sender's machine. |
| with loss | TCP sent a lost share again about 350 later, and 38% of active members did not open the round themselves. They got a neighbour's opening (rule 24 of the protocol), and a mirror needs only one upstream. Only 1 to 2% of the mirrors' rounds came through another region. |
| the moment | Only about four openers have the shares, so the opening crosses an ocean a second time. So did 18% of the mirrors' rounds in the next two. |

## What each change gained
A cell has the clients' p50 and p99. An empty one was not run.

| run 1 | healthy | 39 dead | with loss | the moment |
| --- | --- | --- | --- | --- |
| today | 114/153 | 125/163 | 127/194 | 131/197 |
| (a) head start of 150, the 41 remotest | **74/128** | | | |
| (a) head start of 150, 41 drawn by lot | **95/136** | 124/163 | | |
| (b) a datagram beside TCP | | 126/168 | 128/180 | |
| (c) serve before both syncs | 112/149 | | | |
| (c) push the opening, with no long poll | 113/153 | | | |
| (c) openers tell quiet members at once | | | | 126/173 |
| (d) shares straight to mirrors, as two datagrams | 111/149 | 122/171 | 124/190 | 126/166 |
| lot, no syncs and (d) together | 91/126 | 120/155 | 122/166 | |
| **run 2** | | | | |
| today | 109/130 | 117/145 | 117/156 | 142/227 |
| (a) 41 drawn by lot | **88/112** | | | |
| (b) a datagram beside TCP | | | 118/169 | |
| (c) openers tell quiet members at once | | | | 139/203 |
| (d) shares straight to mirrors | 106/128 | | 114/147 | **114/163** |
| (e) two secrets, timing only | **61/89** | **88/116** | | |
| (d) and (e) together | **57/91** | **85/121** | **85/118** | **83/114** |

**(b)** did help members. With loss, the excess of their p99 over the limit fell from 95 to 45 in one run, and from 84 to 55 in the other. For clients, the runs contradict each other.

**(c)** is small. The median first write was 1.8 sooner without syncs, 1.1 with a push, and 3.4 with (d). A sync took only 0.9 on these machines, and serving before it would break the promise that nothing seen is lost.
We did not build interpolation ahead of time, because the whole of it takes 1.4.

### (a) Who should get a head start
These waits are calculated from the matrix, with 24 members in each region.

| who is early | each region, healthy | worst region: healthy | 13 dead | 39 dead |
| --- | --- | --- | --- | --- |
| nobody | 60, 70, 95, 100, 95 | 100 | 100 | 100 |
| 20 or 30 remotest | 40, 50, 70, 80, 95 | 95 | 95 | 100 |
| the best 20 or 30 | 40, 50, 70, 80, 85 | 85 | 100 or 95 | 100 |
| 41 remotest | 35, 35, 40, 80, 85 | 85 | 95 | 100 |
| the best 41 | 35, 35, 40, 80, 60 | 80 | 100 | 100 |
| 41 by lot | 40, 50, 70, 80, 85 | 85 | 100 | 100 |
| the limit of any design: 40th nearest | 35, 35, 40, 50, 60 | **60** | **60** | **85** |

- **A lot is as good as a map,** and needs no vote if it is drawn from the committee and the round's number alone. The state of links must never enter, because a 42nd early member hands colluders the value.
- **The rule by which a majority's shares release the rest (17) must not count early ones.** In the simulation of `reveal`, 41 early members and 20 more, who could be colluders, opened a round **138 early**. With 19 more they could not. So an early member should say in a second message that the round is due.
- **It costs a margin of clocks.** One fast honest clock lets 39 colluders know the value as much sooner, up to 150. Without a head start they need 22 fast clocks. `internal/secrecy` and P8 already allow for a period.

### (e) Two secrets
Let the opening be the sum of two secrets. The first keeps the threshold of 81, and all send their shares of it 150 early. The second has a threshold of 40, and its shares leave on time.
A region then waits only for its 40th nearest live member. Nobody has to be chosen, and even with 39 dead there are 41 shares to spare. Clocks cost what they do for the head start, and a client could still check one opening against one V.

**We imitated only the timing.** The cryptography was neither built nor reviewed. By calculation, dealings, blocks and stored shares would about double.

## What we concluded
1. Mirrors in far regions should have more cores, since each 1,000 waiters on 2 cores cost 7.
2. (d) is worth building, with the long poll behind it for wrong or lost shares. Mirrors would have to authenticate shares, and each member would send two datagrams to each mirror.
3. If the margin of one clock can be given up, (e) deserves a review. The head start by lot is its cheap half, and helps on healthy days.
4. Datagrams between members, the syncs and the long poll should be left as they are.

## Failures and wrong guesses
- We started the load of run 1 too late, and it refused to run. That cost a quarter of the healthy rounds.
- The moment of run 1 was too mild: the mirrors had changed their choices, so about ten active members lived. In run 2 none did. To repeat the fault, both runs shortened the time in which members turn quiet.
- We expected the tail to come from lost packets and from the quiet members' 200. Rules 24 and 25 already cover most of both.
- We expected the 41 remotest members to be best for the worst region. But a region gains nothing from its own early members, so a lot serves it as well. The remotest do give a better median.
- We did not try bursts of loss, which would take both datagrams.
