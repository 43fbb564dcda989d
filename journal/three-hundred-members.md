# Three hundred members, and a thousand

Pieces, cheaper votes and a shorter lookahead were each measured alone, and mostly at 120 members or in simulation. This entry measures them together, on real processes.

## The questions for many machines
Three hundred members fit on one machine of 32 cores, so they run there. A thousand do not: they hold two million sockets and well over 128 GiB.
And on one machine TCP loses nothing, since the laboratory's uplink slows its senders and has no downlink at all. So two questions are left for many machines.

1. Do 1,000 real members, of which 333 attack, keep every gap under 5 s on 100 Mbit/s?
2. What do TCP's losses do when hundreds of members send to one at once?

[Packets ran out before cores did](several-machines.md#a-crowded-network-stays-crowded) at 512 members, so we take many small machines: about 250 of two cores, with four members on each.
Eleven honest members get such a machine to themselves, behind a real queue that drops packets. While a third withhold their shares every honest member is needed, so those eleven can hold up every round.

A third question came from the first run on 32 cores, where 300 members with 99 attackers starved: do they keep every gap under 4 s when they have the cores?

A fourth came from the third run of 1,000, which agreed no block. With [the fix of LB1](bugs/LB1-large-block-never-arrives.md), are blocks agreed faster than they are used up, with no gap over 5 s?
One process cannot say, since nothing proved that LB1 was that run's only fault. The second run starved on half the cores, so the third's cluster is the smallest that can.
**That run has not been made, so the question is open.** It needs about 836 cores for 27 minutes.

## How the runs were made
[The results](results/before-the-whole-target.md#larger-committees) have the commands. Every member was a real process, and there were no stand-ins. The attack `all-and-pieces` is `everything`
with spoiled, forged and withheld relays. It has no maker whose pieces disagree: that is `bad-pieces`, which we did not run at these sizes.

The hosts were virtual machines with EPYC cores, joined by tunnels that use those cores. Their clocks agreed only within tens of milliseconds. TCP used BBR.
A script on each host read its counters every 2 s, and asked every honest member for its next round every 250 ms without waiting. That gives the gaps at members without readers, to 250 ms.

At 1,000, there was no delay between hosts, and segments could have 60,000 bytes. But the eleven members with hosts of their own had segments of 1,460 bytes, and
`tbf rate 100mbit burst 128k latency 50ms` each way. We edited the run's `conditions.json` so that they were the makers and proposers of two healthy heights, and the first honest ones of the attacked height.
The lookahead was 22 min 20 s, which saves one block of warm-up. The default was 23 min 40 s at first, and 26 min in the third run.

## 300 members on 32 cores
A member had 0.11 of a core, or 0.16 with 99 dead. A short run had a lookahead of 232 s, 65 s of warm-up and 24 rounds. The others had the default of 8 min 42 s, 140 s and 60 rounds. Every window held a block.

| case | commit | the host took | lag p50, p99, most, in ms | longest gap |
| --- | --- | --- | --- | --- |
| healthy, short | `3c379057` | 17% | 289, **554**, 718 | 2.4 s |
| healthy | `19547b32` | 27% | 286, **7,203**, 11,189 | **5.1 s** |
| healthy | `110f06fd` | 21% | 89, **3,876**, 3,907 | **5.3 s** |
| healthy | `110f06fd` | 0.5% | 20, 89, 97 | 2.1 s |
| 99 dead, short | `3c379057` | 0.1% | 17, 70, 73 | 2.1 s |
| 99 dead | `110f06fd` | 41% | 1,222, **58,422**, 61,003 | 2.7 s, after a start that was a minute late |
| 99 dead | `110f06fd` | 0.1% | 18, 70, 444 | 2.1 s |

We repeated these until the host was quiet, so the healthy figure rests on one run in four. In it, 59 rounds took 36 ms or less, and the one that sets the p99 came as the block was sent and voted on.
In two of the others, rounds were 3 to 5 s late at that point. The short one sent twice the packets, so it probably [stayed crowded](several-machines.md#a-crowded-network-stays-crowded).

**The attack starved there.** With `--regions`, a lookahead of 348 s and 90 s of warm-up, the second block was not done when the attack began, and no round ever opened. The machine was 95% busy, with 12% taken by its host.
We did not try a longer warm-up. The laboratory's delay costs four goroutines and a pipe for each connection, which is part of that load.

## 300 members under attack, on 76 machines
Each had two cores and about four members. They lay in five sites, whose network had the round trips of the laboratory's regions. The commit was `93be93f8`, and every setting was the default.

The rigged height had a faulty maker and 38 failed turns. It took about 320 s, where the schedule's worst is 322, and left 82 s sealed. Three more blocks restored the buffer within 90 s.
The longest gap at a reader was 2.9 s, and clients' lag was 205 ms at p50 and 632 at p99. Four of 48,445 gaps at all members were over 4 s, and the longest was 4.3 s. TCP sent 0.02% of its segments again.

## 1,000 members
Three runs took 501 core-hours, and each found something that no simulation had shown. All were linked within about 40 s of their start. A healthy block took 70 to 110 s,
of which about a minute was the maker's one thread.

### First run: all fetch the block that they already hold
Four honest members shared two cores (`755f9b68`). After the first block, some members grew to 6 GiB, and others died. A heap profile showed 3.8 GB of answers waiting to be sent.

A member that hears of a new height gave itself 500 ms to finish it, and none at a chain's first block. But a thousand finish many seconds apart. So all the later ones asked the first few for 8 MB,
and those queued a copy for each. **The grace now grows with the block,** to 20 s at 1,000, **and equal answers share one copy.** With both, the peak after four blocks was 491 MiB. We did not measure them apart.

### Second run: a slow round keeps itself slow
The layout was the same. In the warm-up, a few starved members still fetched a block, and one took in 1.4 GB without getting it. It asked eight more peers every few seconds, while its links keep only about 16 unfinished blocks.
**A large block now has half of the grace to arrive** before others are asked. In a test, that cuts the copies asked for in 10 s from 15 to three or fewer.

The attack then broke the schedule within four rounds, and we stopped after 100 s. Gaps were 9.7 s at members with their own host, and 77 s at others. Hosts were full at 50,000 segments a second,
and the tunnels and the stolen time left each member 0.14 of a core. Once a round was 0.8 s late, every member asked nearly all the others each second, and got two answers from each.
**A member now averages at most about 120 such questions a second,** so nothing changes up to 120 members.

### Third run: rounds hold, and agreement does not
Four honest members now shared four cores (`93be93f8`), so we cannot say how much of the gain is the last change's. To fit the budget, only 20 faulty proposers came first. The attackers' hosts were full from the vote on, which may have weakened them.

| measure, over 325 rounds | result |
| --- | --- |
| longest gap at a reader | 4.0 s |
| longest gap at the eleven with their own hosts | 4.5 s |
| gaps over 5 s at any honest member | **8 of 220,777,** in three rounds. The longest was 7.8 s, as the vote began. |
| lag at clients: p50, p99, most | 264, 964 and 1,695 ms |
| CPU a member a round; peak memory | 431 ms; 775 MiB |
| answers | 220,744, all verified and identical |
| blocks agreed | **none** |

The 20 faulty turns ended 417 s into the height, and members cast both votes in the honest turn. No turn failed after that, and attackers' own nodes signed the headers, so the block was evidently decided.
But **it was not certified in the remaining 220 s.** That needs all 667 honest members to hold it, and the faulty maker had given it to only half of them.

We think that some never got it, and have not proved that. `agree.askForBlock` asks eight more members for the 11 MB every five hops, which is 2 s. `mesh.makeCommonRoom` closes all but the newest 16 or so of those transfers.
So a transfer that takes over 4 s never ends, and the attackers' nodes, which fetch too, kept the sources slow. It fits that hundreds of links a second were dialled again until the end. At 300 members that room holds about a hundred blocks.

### What TCP's losses do
They do little. TCP sent 0.12% of the honest hosts' segments again in the third run. That count includes the tunnels' own segments, so the members' share is about twice as high.
Six of the eleven real queues dropped nothing. The others dropped 700 to 62,000 packets, mostly in bursts of up to 16,000 within 2 s, while pieces were relayed. The one that lost most was also the attackers' target for forged pieces.
The longest gaps of the eleven came in round 10, and not in those bursts.

## 120 members, on the same 32 cores
These were of `110f06fd`, but for the first, which was of `93be93f8`. [The results](../docs/RESULTS.md) have the commands.

| case | the host took | result |
| --- | --- | --- |
| four pairs against `a16f3d4`: CPU a round, in ms | under 1% | 34.3, 36.6, 37.5 and 37.5 became 25.1, 23.2, 23.9 and 23.6 |
| the same: lag p99, in ms | | 14.9, 14.5, 15.0 and 15.1 became 12.1, 13.3, 12.8 and 12.1 |
| all restart, twice | 0.3% | Every waiter was on time in 2.9 and 2.4 s. At `19547b32`, with 41% taken, that was 10.8 and 8.4 s. |
| 39 fall silent under the full load, twice | 2% | The worst round's lag p99 was 193 and 111 ms, and **533 and 541** as they restarted. |
| draws for 3 minutes, healthy | 5% | 23.4 s at p50, 29.2 at p99 and 29.9 at most |
| the same with 39 censors | 1% | 31.1, 53.0 and 65.4 s |

We did not play `worst-order` at 120 members with the shorter lookahead.

## A review of the fix of LB1
**The third run's counters do not show that LB1 was its cause.** They cover 175 of the 667 honest members. One that fetched without end would have read about 560 MB a minute.
After the honest turn, they read about 80, but for a target of forged pieces. That one read 360, as it had before the vote. It also sent blocks' worth of answers, so it evidently held the block.

The other target's counters were not recorded, and it is the likeliest victim. It began to miss members at about the time when fetching began, and missed 71 at the end.
All 333 attackers were asked for the block, which suggests a long search by somebody. But another member, whose counters were ordinary, missed 69.
Nor is the decision certain, since an attacker's node counts its own vote, and so decides with one honest vote fewer. The next run must record when each member saves the block and the decision.

**Silence gains colluders little from the longer wait.** The search asks the voucher's signers in a random order, and at least half of those are honest.
Each colluder that is asked costs at most about 3 s at 1,000 members, and 1.2 s at 300 (calculated). A faulty proposer's turn costs more.

**A flood defeats the fix from about 700 members.** That is [LB2](bugs/LB2-flood-holds-up-a-large-block.md). At 300 it costs 17 s, which the slack covers.
The attack `all-and-pieces` sends too little to show it, so even a run of 1,000 that passed would not show that this size is safe. `genesis` therefore warns above 300.

The fix acts only above 120 members, so we played `tallylab chaos wrong-blocks --members 121` on ten cores. **We cut it off after 400 s, so it gave no verdict.**
Until then four attacked heights were certified in 24 to 27 s each, and the lag p99 was 199 ms.

## What is left
- Mend LB2. Then repeat the third run, for 450 rounds, so that it covers the two heights after the rigged one.
- Among 300 members, the worst case of memory is still [about 3 GiB](bugs/LB3-memory-among-300.md).
- Colluders who vary their questions for a block can still make a member queue a copy for each. That is 2.7 GB at 1,000 members, and 90 MB at 300 (calculated).
- Find why round 10 took up to 4.7 s at 1,000. Hosts used twice their usual CPU then, just after the first wrong shares.
- Under attack, the longest gap at 300 misses the aim of 2.5 s. In health, the block's round misses the aim of 40 ms.

## The sizes of larger committees
A link of 100 Mbit/s serves 300 members, and is meant to serve 1,000. More members need longer blocks, and a longer *lookahead*, which is how far ahead a block is begun. These figures are calculated.

| members | a block covers | the lookahead | a round takes on disk |
| --- | --- | --- | --- |
| 120 | 1 min | 6 min 22 s | 7 KB |
| 300 | 2 min | 8 min 42 s | 15 KB |
| 1,000 | 5 min 40 s | 26 min | 49 KB |

Give each of 300 members 3 GiB. Do not grow much beyond 300, above which `genesis` and the review of a motion warn you. Colluders who flood one member can hold a block up for a minute among 500 members, and for over four among 700.
