# Running whole members in a seeded simulation

## The problem
Version 1 forked and halted for good, though 47 fault scenarios passed. Each scenario was one story that somebody had thought of, and
took a minute on real processes. Each package had a simulation of its own too, but with stand-ins for its neighbours. The
[model](lost-records.md) searches every state, but of the rules as we restated them, and not of the code. Nothing tried many
orders of faults on the code that operators run.

## Options
| option | verdict |
| --- | --- |
| More scenarios on real processes | A run takes a minute, and cannot be repeated. They stay, for what only sockets and disks show |
| The pure state machines on one thread, with a stand-in for consensus | It replays exactly, but the lost record, where both flaws lay, is handled in the part that it leaves out |
| **Whole members on Go's fake clock (`testing/synctest`)** | Chosen. CometBFT and its timers run unchanged, and two idle minutes cost a fraction of a second |

For that, `internal/member` was split. `OpenServices` wires agreement, reveal, backfill, the monitor and the store over any transport, and
the product adds sockets and the API to it. So a slip in the wiring shows in the simulation too.

One run is called a *schedule*. [The laboratory's page](../lab/README.md#the-simulation) says what a schedule does and checks.

## What made it find things
**Faults at random were not enough.** The first version drew each fault by itself. With version 1's rule put back, it halted in
304 of 1,000 schedules and forked in none, though three ended at a double vote. The fork needs six things in a row: a few members are cut off, three blocks pass, a disk is lost, the
partition moves, a colluder lies, and its twin starts from the right old block. So a quarter of the schedules now play the general form of that attack. They
build a second quorum whose only honest overlap with the first has been harmed, and the seed picks the harm, the moment and the distance.
That script was written by somebody who knew the flaw. It also finds two other weakened rules, so it is not fitted to the one.

**Stopping at the first failure hid the fork.** The rebuilt member votes twice a few milliseconds before the second block is certified. A schedule
now goes on after a double vote.

**A healthy height is over in half a second.** Faults therefore wait for a kind of message, and another quarter of the schedules make members deaf to
some votes, so that a height drags on. That found nothing in 1,000 schedules until deafness could hold for chosen senders, and every member could lose its
engine's log at once. Both were added after a review had described a halt that the simulation had missed. It then found that halt in 5 of 1,000.

**The checker must not take the members' word.** If the next wave of wipes waited until the last one said that it voted, version 1 would never halt. It waits
only as long as the promise allows.

## What it found in version 2
Each now has a unit test that failed first.

| flaw | found in | mend |
| --- | --- | --- |
| With one round in a block and a short lookahead, the beacon stayed three periods late for ever. The maker held each block back until after the next round, so it never gained | the first 16 schedules | A value is not held back while rounds wait for it |
| A halt for good when a vote was never delivered and its sender lost the engine's log. A review found it first | 5 of 1,000 | A height can finish from the signing records alone |
| `status` asked for three resumes where one would do, and at 7 members three can fork. It left out the records of members that had sent no recent share | 1 of 3,000 | Only members that do not answer at all are left out |
| A resumed record that the member had not yet picked up stayed on the disk while it vouched at the next height. After a crash and the loss of `pending/` it would have misled a poll | the same schedule | Noting a later height discards it |
| Three members were left, and one had lost its log ten turns ahead of the others. It could repeat its precommits but not its prevotes, so each of those turns took over twice as long as the slowest should, and no block came for two minutes | seed 77,853 of the first 100,000 | A precommit counts as proof that its sender is past the prevote, so the usual timeout applies |

After the first four mends, seeds 1 to 8,000 passed. Seeds 1 to 100,000 were then run once, and only 77,853 failed. That was on `91d4ce1`, except for 50,001 to 62,500, whose first
run was ended by mistake and which ran on `f72e72e`. The `sim` stage of CI runs 3,200 of them on 32 cores, and then the search below. On a machine that was shared, that took 310 s (measured).

One check was wrong. It demanded that a member rebuild its record while f colluders voted but ignored its poll, and too few honest members had records.
That is more than f faulty members, so the faults had not ended. The colluders now leave in that case, and then everything is demanded as before.

## Flaws that were put in on purpose
Each is a few lines in `lab/sim/testdata`, which `go build -overlay` applies. The search starts at seed 1, so the seed is about the number of schedules that it took (measured).

| flaw | failure | seed |
| --- | --- | --- |
| **Version 1's rule: abstain through the highest decision + 2** | a fork: a cut-off member, a rebuilt one and a twin certify a second block | 42 |
| **The same rule** | a halt for good, with never more than f members faulty | 157 |
| A record is rebuilt after 2f answers | a fork | 5 |
| A lost record counts as blank | a double vote | 42 |
| A record that was proved old is kept | a double vote | 153 |
| The record keeps no lock | a fork | 211 |
| A height is noted only in memory | a token that the record does not back | 6 |
| One member's share hurries another's | an early share | 10 |
| Blocks have no second copy | a halt that the guide does not end | 170 |
| The store hides holes among its openings | a lost round | 414 |

The missing lock was found by luck. After some changes of timing, over a thousand schedules missed it, since it needs one harm at one distance. Every 25th seed now
plays that case on purpose, and seed 74 forks.

## How exactly a seed replays
Messages are delivered one at a time, each once every goroutine has come to rest. Each kind of message on each link has its own random numbers. The members' choices
of whom to ask are seeded, and the order of makers comes from the seed and not from the dealers' secrets. What remains is Go's own: which ready case a `select` takes, and which
of two goroutines runs first when one event wakes both.

Seeds 1 to 100 were each run three times on a busy machine. In all 100 the same faults struck at the same millisecond, and in 74 every delivery was the same to the
nanosecond (measured). Each of the four failures that were run again failed again. Any change to the product or the scripts gives a seed a new course, so a flaw is pinned by a unit test and never by its seed.

## Cost
A schedule has seven heights on average, and takes 0.9 to 1.2 s of CPU time on a machine whose cores are all busy (measured). The aim was half of that. Most of it is the curve arithmetic of
dealing, checking and opening. A cache of its results would need a switch in the product, and false arithmetic would leave out the checks that colluders have to pass, so we pay it.

## A forger that sent a true block

Seed 1129 of `TestSchedules` began to fail with `bad-claim` once the head start and the rules for slow disks had shifted its timing. The fault was the simulated colluder's.
Its blocks are forged on their way out, so the simulation must hide the true one from anybody who asks for it whole. It learned that block only when enough of its pieces had left.
A twin that had just started was asked before then, and answered with the true block, which an honest member rightly vouched for. The block is now also known by the piece that its maker relays first. The check and the seeds are unchanged.
