# The head start on real machines

**The question for many machines.** In five regions, under load, does the head start bring lag to what was required, also with 39 dead, with lost packets, and in the round in which
every chosen upstream freezes? What does keeping far members active gain by itself? One machine cannot say: its kernel has no delay to offer, and 120 active members would queue for its cores.

**The head start takes 30 to 50 ms off the median in every case, and no answer was wrong. But the required figures were missed,** except with bursts of loss. The medians miss by 2 or 3 ms, and the p99s by far.
The hosts of these virtual machines took up to half of some of them, and that sets the p99 of old and new alike. Without the periods in which a mirror's machine was so disturbed,
one run met every required figure, and the last missed with 39 dead, and the freeze's median by a hair. **The freeze needs both changes:** the head start alone gains nothing there.

Times are ms after the due time, and are measured unless they are called calculated. *Old* rounds have no early shares, and *new* ones do.

## The runs
As in [the earlier runs](five-regions.md), thirty machines of 4 cores had four members each. Ten of 5 cores each had a mirror on two, and its tenth of the load on three, over TLS on loopback.
The round trips were the laboratory's, from 70 to 200 ms. Clocks were corrected every 2 s, and were off by at most 1.1 ms at p99. `experiments/turns/turns.patch` makes the build that takes turns.

    EXP_TURNS=0110 tallylab bench --dir run --host HOST    # on each host, after:
    tallylab bench --dir run --bin BUILD --members 120 --uplink none --lookahead 166s --warmup 60s --sites 5 --hosts ... --mirrors 10 --mirror-hosts ... \
        --clients 1 --cores 0,2,3 --shipped --list 1 --waiters 16670 --rate 125000 --read-warmup 4s \
        --turns old,new,new,old --spells healthy=100,freeze=20x5,dead=80,dead+loss=72,dead+bursts=80

| run | what it was | deliveries, and reads, in millions | wrong, or deliveries missed | reads lost |
| --- | --- | --- | --- | --- |
| 1 | the first working head start | 6.1; 92 | none | none |
| 2 | a later one, on the calmest 40 of 64 machines | 6.7; 101 | none | **45,905** |
| 3 | the same, with far members left quiet | 4.7; 71 | none | **671,393** |
| 4 | the finished one, with seven of the mirrors' machines exchanged | 7.6; 114 | none | **239,430** |

**So the benchmark fails runs 2 to 4.** Every lost read was at a machine of which the host took about half, for minutes, and was never sent. The load's connections were all in use there.

- A p99 rests on 20 to 50 rounds, and on 4 to 10 for the freeze. Take differences under 15 for noise, and under 40 where the hosts decide.
- *Calm* figures leave out a mirror's deliveries of each period in which the host took 5% or more of its machine. That keeps 43 to 74% of them, or 28 to 55% in run 3.
  The rule was made after run 2. It looks at no lag, but it changes the mix of regions, which moves a median by up to 11, or 28 in run 3. It does not remove disturbed members.
- A burst cuts one machine off from all others for 20 ms, in both directions. Clients lost no packets.

## The result
Cells are p50/p99, and then p99.9. The limit is the trip from the 81st or the 42nd nearest live member to the worst region (calculated).

| run 4 | limit: old; new | old | new | required | old, calm | new, calm |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 100; 60 | 118/242, 356 | **72/207**, 401 | 70/100 | 118/135, 141 | 68/93, 101 |
| 39 dead | 100; 85 | 135/207, 295 | **97/172**, 227 | 95/130 | 133/186, 195 | **97/152**, 162 |
| and 0.5% lost singly | 100; 85 | 137/215, 270 | 96/**176**, 217 | p99 160 | 133/186, 193 | 95/133, 143 |
| and as many in bursts | 100; 85 | 139/213, 254 | 98/174, 260 | p99 300 | 135/193, 201 | 94/143, 158 |
| the freeze | 100; 85 | 131/217, 422 | **98/199**, 389 | 95/130 | 129/166, 172 | **95.2**/115, 119 |

| old, then new | run 1 | run 1, calm | run 2 | run 2, calm |
| --- | --- | --- | --- | --- |
| healthy | 121/219, 74/174 | 119/139, 68/94 | 120/238, 71/193 | 113/137, 63/99 |
| 39 dead | 137/205, 98/148 | 135/197, 97/116 | 129/246, 97/209 | 121/150, 86/119 |
| singly | 139/234, 99/186 | 137/199, 98/158 | 128/219, 96/199 | 121/154, 87/122 |
| in bursts | 139/252, 98/176 | 137/207, 97/133 | 125/203, 94/158 | 120/162, 87/120 |
| the freeze | 143/199, 98/133 | 141/184, 98/122 | 126/248, 95/227 | 120/141, 87/123 |

With 39 dead and single losses, only 57 to 65% of the members had all their early shares in time. But a mirror needs only one near member that has, so loss did not move the median.
We saw no sign that a lost early share, which holds up the plain one behind it, makes new rounds later than old ones.

## The freeze, and who stays active
A quiet member takes the opening from five openers, and the head start passes it by. When a mirror's chosen upstreams freeze, its round so crosses a second ocean.

| option | verdict |
| --- | --- |
| A setting that keeps a member active | Not built. The default would stay wrong. |
| Openers tell quiet members at once | It [gained 24 ms of 227](five-regions.md#what-each-change-gained), since the second trip remains. |
| Shares go straight to mirrors | It gained 64, but needs a new protocol, and now masks at mirrors too. |
| A mirror chooses more upstreams | Not built. Under 40 can all be frozen, and 40 for each mirror is everybody, on one machine too. |
| All members are always active | On one machine that [made lag five times longer](quiet-members.md#what-it-gave). |
| A member is active while its shares come late | Not built. On a crowded machine, being active is what makes them late. |
| **A member is active while more than f peers are 15 ms away, there and back** | Chosen. Far members have their own cores, and near ones have near openers. |

The kernel times that trip as a link comes up, so a wait for a core cannot pass for distance, and f colluders cannot make anybody active by it. On loopback, 19 members of 22 stayed quiet as before.
**It does nothing off Linux, or behind a proxy that ends TCP nearby.** The laboratory's own `--regions` is such a proxy, so only these runs showed it at work: all 120 members were active.

This table gives each change's gain by itself. The first two columns are of run 3, and the others of run 2, on the same machines. A cell has the p50 and p90 of when mirrors had the round, less their region's limit,
which a mirror's own host hardly disturbs. The limit is 40 shorter in a new healthy round, and 28 in the others, as a mean over the regions (calculated). The waiters' calm p50/p99 follow.

| | neither | head start | far members active | both |
| --- | --- | --- | --- | --- |
| healthy | 8, 15; 114/133 | 8, 18; 63/87 | 10, 17; 113/137 | 9, 16; 63/99 |
| 39 dead | 14, 31; 113/152 | 8, 20; 74/117 | 14, 25; 121/150 | 8, 15; 86/119 |
| singly | 10, 23; 112/139 | 7, 18; 72/115 | 15, 27; 121/154 | 8, 13; 87/122 |
| in bursts | 11, 24; 117/160 | 7, 18; 84/121 | 12, 26; 120/162 | 8, 13; 87/120 |
| **the freeze** | 46, 89; 137/234 | 58, 109; 156/217 | 14, 22; 120/141 | **10, 18; 87/123** |

So activity takes about 90 off the freeze's p99, and costs mirrors up to 5 at the median elsewhere. In run 3 no active member outlived a freeze. To repeat it, members there turned quiet after two rounds.

## Where the time goes
This is run 4, by the servers' own notes. The hardware's limit adds, to the quickest store at the worst mirror, the CPU time of its 1,668 writes over two cores.
A phase has when half, 90% and the last had finished in the median round, and in brackets the last of any round.

| | healthy: old | new | 39 dead: old | new | the freeze: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| lag p99; the hardware's limit | 242; 126 | 207; 83 | 207; 126 | 172; 106 | 217; 129 | 199; 108 |
| members: released | 0, 2, 11 (47) | 0, 3, 14 (58) | 0, 2, 11 (43) | 0, 2, 14 (72) | 0, 2, 6 (22) | 0, 3, 12 (35) |
| members: arrived | 99, 109, 130 (194) | 48, 67, 80 (151) | 118, 135, 145 (195) | 74, 89, 106 (177) | 110, 126, 138 (176) | 75, 90, 106 (131) |
| members: stored | 105, 119, 166 (245) | 55, 75, 117 (222) | 127, 147, 162 (238) | 84, 98, 138 (246) | 117, 132, 152 (224) | 81, 105, 125 (153) |
| mirrors: arrived | 104, 111, 112 (123) | 51, 69, 70 (89) | 116, 134, 136 (176) | 77, 92, 93 (144) | 114, 130, 132 (160) | 78, 93, 94 (97) |
| mirrors: stored | 106, 114, 118 (185) | 55, 72, 77 (124) | 120, 138, 141 (178) | 79, 95, 96 (147) | 117, 136, 139 (168) | 80, 96, 97 (117) |
| mirrors: served | 120, 133, 161 (382) | 73, 92, 123 (530) | 136, 154, 183 (296) | 96, 111, 145 (250) | 134, 150, 183 (411) | 97, 112, 136 (398) |
| waiters: verified | 117, 135, 182 (442) | 71, 95, 143 (557) | 137, 156, 199 (324) | 96, 113, 156 (252) | 133, 150, 188 (434) | 96, 115, 152 (389) |

Each leg has its mean over the quickest 90% of the ways to a mirror's readers, and in brackets that over the slowest 10%.

| leg | healthy: old | new | 39 dead: old | new | the freeze: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| waiting: for the timer and the shares | 89 (81) | 49 (44) | 111 (112) | 70 (57) | 108 (102) | 72 (54) |
| computing: the member | 2.7 (4) | 2.2 (3) | 2.4 (3) | 2.2 (3) | 2.5 (3) | 2.3 (2) |
| disk: the member | 1.5 (2) | 1.3 (3) | 1.3 (2) | 1.5 (2) | 1.3 (2) | 1.4 (2) |
| sending: to the mirror | 2.2 (10) | 1.8 (10) | 2.9 (16) | 2.7 (28) | 2.9 (11) | 2.1 (11) |
| computing: the mirror | 1.2 (4) | 1.1 (2) | 1.1 (2) | 1.1 (2) | 1.1 (1) | 1.1 (2) |
| disk: the mirror | 2.2 (15) | 2.3 (19) | 2.2 (11) | 2.2 (12) | 1.8 (17) | 2.0 (21) |
| sending: to its readers | 13.5 (31) | 13.4 (31) | 13.8 (23) | 13.8 (22) | 12.9 (27) | 13.1 (34) |
| waiting: for a core meanwhile | 2.5 (**49**) | 2.2 (**51**) | 3.0 (**31**) | 2.8 (**32**) | 2.1 (**51**) | 2.1 (**57**) |
| computing, sending, disk, waiting, in % | 3, 14, 3, 80 | 5, 21, 5, 70 | 3, 12, 3, 83 | 3, 17, 4, 76 | 3, 12, 2, 83 | 4, 16, 4, 77 |
| rounds in which the last was a slower machine | 41 of 50 | 38 of 50 | 33 of 40 | 33 of 40 | 9 of 10 | 8 of 10 |

**What stands in the way**
1. **A mirror that has no core.** In health, every mirror had every new round within 89. One machine lost 49% of its time, and its waiters' p99 was 401. The one that lost least had 90. The farthest region's two lost 3%, and had 92 and 137.
2. **The broadcast.** Distance is 40 in the median region, or 70 with 39 dead. The way to a mirror adds 8 to 10, its check and sync 3, and half a broadcast and verifying about 11.
   That makes 63 and 93 on calm machines (calculated), so the required medians have almost no slack. Only the broadcast is large, and it needs more cores or cheaper writes.
3. **With 39 dead, every early share is needed.** The farthest has 75 to spare, and its check must be over 25 before the due time. In run 4, two members' machines in Europe lost 22%.
   In 3 rounds of 40, under half of the members were then ready. A longer head start would help, and would cost secrecy as much. We did not try it, nor a later end to the check.

## A member's cost
These are for one round, on the members' machines, and include the blocks. Packets are those sent, with bare acknowledgements. The CPU time includes what the kernel charges for the tunnel.

| members | far members are | CPU in ms: old; new | packets: old; new |
| --- | --- | --- | --- |
| 120, run 3 | quiet, but for 33 | 29; 38 | 260; 317 |
| 120, run 2 | active | 40; 55 | 407; 603 |
| 120, run 4 | active | 41; 62 | 394; 618 |
| 300 | active | 55; 94 | 846; 1,336 |

Both changes together so about double a member's work, to 3% of a core. The 300 ran for 60 rounds on the same 30 machines, with 1,000 waiters and no reads. Lag went from 133/193 to 89/143, and nothing was wrong or lost.
Ten members to a machine was too many: the median check of early shares ended only 9 before the due time.

## Failures and wrong guesses
- **We thought that calm machines could be picked.** Twice we added machines, measured what their hosts took, and kept the best. Within minutes others were disturbed: one went from under 4% to 49%. We gave up a first start of run 3 for that.
- **Seven freezes in runs 2 and 3 struck the wrong number of members,** and are left out. A mirror answers four scrapes at once, so some hosts did not learn whom it had chosen. With 40 frozen the beacon halted until they woke, as it should.
  Hosts now have time to ask again, all 20 freezes of run 4 were right, and the report fails for one that is not.
- **Run 1 counted TCP's segments,** which took in those of the tunnel, and so were nearly three times too many.
- We expected bursts of loss to need up to 300. They cost no more than single losses, since the other regions' members still open the round.
