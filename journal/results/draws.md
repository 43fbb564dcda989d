# Registering draws under faults

This page says how [the registration of draws](../../docs/REGISTRY.md) stood up to faults and attacks. All figures are measured, and each run was made once unless it says otherwise.
[The laboratory's page](../../lab/README.md#registering-draws) explains the tools. A plan's *wait* runs from when its organiser first sends it until the shipped client holds a verified stamp.
A block has *skipped* a plan if it began 2 s or more after the plan was sent, and does not hold it.

**No run gave an ID two plans, lost a confirmed plan, or used a value that was known before its plan.** At 120 members a block covers a minute.

| what is promised | result at 120 members | commit |
| --- | --- | --- |
| With no fault, a plan is confirmed within two blocks. | All 79 were in the first block that could hold them, and were confirmed by the next. They waited 109 s at the median, and 153 s at most. | ceb202e |
| With 39 colluders, a listed organiser's plans are all confirmed. | All 41 were. The 40 that were timed waited 197 s at the median, and 305 s at most. | ceb202e |
| Of 200 rival plans, exactly one counts. | One did in each of four runs, and every honest server named it. | ceb202e, fb71b28 |
| Registration pauses no longer than agreement does. | No block skipped a plan in the stretches that were judged, after each of thirteen faults and through four handovers. | ceb202e, fb71b28 |
| Under a flood, no gap grows, and lag p99 stays within 10%. | The longest gap was 2.05 s, against 2.06 s. The median of three runs' p99 was 1% higher. Single runs differ by more than 10% either way. | ae02db2 |

The runs were made side by side while the product was being mended, so they are of three commits, a few changes apart. The laboratory was that of f2d1b61.
Each run had four or five virtual machines of 8 cores for its members, which is at least a quarter of a core each. Those machines shared their hosts, and had no delay between them.

## With no fault

    tallylab chaos draws --members 120 --hosts …

One member renewed its keys, and a motion replaced nine seats. Plans were owed for all 14 minutes, until the new committee had opened a round and agreed on a block.
A wait has four parts: up to a minute until the next block begins, that block's minute, 20 s for the block that seals it, and up to 15 s until the client asks again.
So "within two blocks" can take more than two minutes.

## With 39 colluders

    tallylab chaos draws-censors --members 120 --hosts …

The order was rigged, so that colluders came first at two heights in three. By chance they would at one. They dropped the claims that mirrors handed them, made blocks with no honest plan,
sent blocks with forged claims, and offered honest makers 32 claims each. Strangers sent the mirrors 5,067 valid claims and 100,000 bad requests and look-ups.
The longest gap between rounds was 2.05 s. A third of the plans were those of a second listed organiser, who sent rivals.

| blocks that skipped a plan | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| plans | 11 | 12 | 16 | 2 |

## Through faults

Two networks were struck by [the timetables](../../lab/load/timetables), for 25 minutes each. At the end of each, all members and mirrors had a real power cut, which dropped what they had not synced.
Every plan was confirmed, 135 in one network and 153 in the other. In the end each of the 123 servers showed them all, and every round.

After a fault that stops or empties servers, the timetable allows 30 to 70 s for them to come back, and then registration is owed again. The table counts the plans for which a whole block fell in that stretch.
No block skipped any of them. Plans that a fault caught on their way waited for as long as agreement did, and 249 s at most among those that were timed.

| fault | plans judged |
| --- | --- |
| 39 members are paused | 7 |
| 39 members are dead | 4 |
| 39 members lose their disks | 9 |
| 60 members crash as a block is voted on, and the beacon halts for 103 s | 5 |
| all three mirrors lose their disks | 2 |
| all members lose their disks, and are restored from the mirrors | 6 |
| the power is cut | 2 |
| 39 renewals are pending, and all members crash | 9 |
| a handover's block is vouched for, and the 39 who renew lose their disks | 12 |
| a handover's block is certified and not sealed, and all members crash | 9 |
| the old committee opens its last round, and 39 members lose their disks | 10 |
| old keys are erased, and all members crash | 5 |
| the power is cut, 23 s after the third new committee's first round | 3 |

The four machines were not struck at quite the same instant. They lost power about a second apart, and in the second network their processes had been frozen for over a minute before.
When the block was certified, one machine's members crashed 2.5 s after the rest, who were by then starting again.

## Under a flood

    tallylab bench --members 120 --uplink none --rounds 132 --mirrors 2 --upstreams 5 --hosts … --mirror-hosts …
    tallylab load --devnet DIR --rate 20000 --waiters 4000 --duration 240s    # on the mirrors' machine
    tallylab flood --devnet DIR --connections 1000                            # on another, in every second run

The flood was 5,100 bad requests and look-ups a second. Each of the blocks that were sealed during it held 128 claims. The runs alternated, in the order of this table. *Lag* is in ms.

| flood | waiters' lag: p50, p99 | verifying clients' lag p99 | longest gap | mirrors' cores | a member's CPU for each round |
| --- | --- | --- | --- | --- | --- |
| yes | 27.1, 55.3 | 57.4 | 2.05 s | 1.6 | 20.9 ms |
| no | 26.4, 64.5 | 69.2 | 2.04 s | 0.9 | 22.6 ms |
| yes | 26.9, 51.7 | 53.2 | 2.03 s | 1.5 | 20.4 ms |
| no | 27.1, 54.8 | 57.2 | 2.06 s | 0.9 | 21.9 ms |
| yes | 27.1, 59.4 | 61.7 | 2.04 s | 1.5 | 22.7 ms |
| no | 25.9, 51.2 | 51.3 | 2.04 s | 0.9 | 20.4 ms |

Taken in pairs, the flood changed the waiters' p99 by −14%, −6% and +16%. So these runs show no effect, but they could not show one as small as 10%.

That chain was young, and its look-ups were cheap. So one mirror with two cores was also flooded on a chain of 4 members and 1,000 full blocks, from `tallylab longchain --claims 128`.
Each look-up was of a void ID, which reads 256 blocks. The load was 10,000 reads a second and 2,000 waiters, for three pairs of two minutes.

| flood | waiters' lag p99 | read time p99 | the mirror's cores |
| --- | --- | --- | --- |
| yes | 24.8, 36.4, 25.6 | 28.9, 33.3, 30.2 | 1.5 |
| no | 41.0, 38.9, 31.0 | 10.9, 9.2, 8.1 | 0.6 |

Rounds were not delayed, but **other reads took three times as long, and the flood kept almost a whole core busy.** The mirror answered 21 of those look-ups a second, and refused 1,200.

## At 7 members, and in the simulation

At ae02db2 every scenario was played once, with organisers at work in each. Of the 90, 89 passed. In `draws-wipes`, an emptied mirror gave a latest round that was older than one it had given before.
That is mended in 298be95, where the scenario passed with two seeds. An earlier run of `draws` **failed** on a starved machine, as [the journal](../testing-registration.md#failures) tells.

The simulation ran 3,000 schedules, and 1,000 more with handovers, at ae02db2, and none failed. They registered 31,067 draws, and put 1,908 second claims in blocks. It finds all six flaws that are planted in registration, each within 45 schedules.

## What these runs do not show

- No run on real processes lasted until an ID was void, or through `resume`. The simulation covers `resume`.
- At 120 members, colluders and faults were in separate runs. The two were combined only at 7 members and in the simulation.
- No mirror lied. The clients' own tests cover that.
- An organiser that is not listed can be crowded out. Under the colluders and the flood, the blocks took 255 of the strangers' 5,067 claims.
