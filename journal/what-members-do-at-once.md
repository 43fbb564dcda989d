# What all members do at once

## The problem
With 120 members, four mirrors and the full load on one machine of 32 cores, reads queued for about 400 ms once a block. In the first long runs,
read p99 was 393 to 1,229 ms, which was worse than the 160 to 221 of commit `698e004`. A member also took 26.7 ms of CPU a round, where 18 was the target.

Those runs were on a virtual machine whose cores waited for their host for 4 to 19% of the time. On a quiet one, much the same code had a read p99 of
166 to 205. So a large part of the alarm was the host, but the spike was real.

## What the profile showed
We sampled all cores with `perf record -a -g`, and sorted the members' samples by time and by goroutine. These are core-seconds of all members
together, in the worst round of a block. The machine has 8 core-seconds in each quarter of a second, and the reads need nearly 3 of them.

| after the due time | before | what it is | now |
| --- | --- | --- | --- |
| 500 to 750 ms | 4.8 to 5.4 | the votes, of which each member checks about 160 | 4.6 to 5.3 |
| 750 to 1,000 ms | 5.9 to 6.6 | the last votes and the certificate, and then the first members prepare the epoch | 4.7 to 5.3 |
| 1,000 to 1,250 ms | 4.3 to 4.7 | **all members prepare the epoch that was just sealed** | 0.8 at most |
| 1,250 to 1,500 ms | 1.7 to 2.0 | collecting garbage | 1.4 |

We had blamed the voting alone. But preparing an epoch takes each member about 50 ms, and all did it at the same moment. It ran at a low priority,
which helps little when there are 120 such threads. With a short lookahead it follows the votes at once. With the default it comes in another round, but just as much at once.

## Preparing in turn
An epoch is wanted minutes before it is due, so each member now waits for a time that grows with its number (`reveal.Service.awaitTurn`). The waits are
spread over a quarter of the time that is left, so a member that is behind does not wait at all, and a starved one keeps three quarters of its slack.

## One wake-up for all chores
A quiet member has little to do in most rounds, and a fifth of all its CPU was Go's scheduler and monitor thread. Seven of its services each had a timer of a second or half a second,
each with a phase of its own. Changes of members had added two of those, to look in the key folder. The looking is cheap, and the waking is not.

All of them now wait for the same *beats*, which lie between the peaks (`offpeak.UntilBeat`). Their intervals are as before. The monitor counts time in its ticks,
so it moves them to the beat by at most 50 ms at a time. We did not watch the key folder with inotify, since a look on a shared beat costs only about 0.1 ms a round, and works on every system.

## What the two gave
Three alternate runs of 14 rounds under the full load, with the profiler on. Such a window holds a whole block, so it doubles a block's weight in every figure.

| | before | after |
| --- | --- | --- |
| read p99 | 205, 168, 166 | 109, 129, 100 |
| read p99 of the round with the votes | 410, 381, 397 | 287, 344, 299 |
| lag p99 | 87, 73, 75 | 78, 76, 70 |
| the scheduler and the monitor thread, in ms a member a round | 7.9, 7.4, 7.4 | 5.0, 5.4, 6.2 |

A member's whole CPU fell from 35 to 29 ms in these windows. But about 2 of that is preparing that had moved out of the window, so [the longer runs](results/delivery.md) are the ones to quote.

## Fault scenarios
We then made 38 runs of fault scenarios at 7 members, up to six at a time on four cores, and **ten failed on a limit of time**. In eight the first round was late, and in `renew-all` and `handover-power`
rounds stopped for up to 30 s. No value was wrong or lost. All ten began to go wrong within about three minutes, in which another experiment, with thousands of clients, is believed to have shared those cores.

That is a likely cause, and not a proved one. Beside six busy loops on two cores, `kill` and `partition` passed both with these changes and without them. The eight passed when played once more
on a quieter machine. The two with handovers were not played again.

## Where the CPU goes now
With no load, a round in which nothing else happens costs a member 8 or 9 ms. The rest comes once a block. Receiving and checking the block takes about 130 ms, the votes
and the certificate 100, preparing 50 and dealing 20, which together are 10 ms a round. Collecting garbage and checking the second copy of the blocks add 1 more.

We had wondered whether Go was spinning on 32 cores. It was not, since the laboratory gives each member two. The low figures of earlier short runs came from
windows without a block. Those from 8 cores, where members seldom find a core idle, probably save on waking up; we did not profile that.

## What we did not keep, and what is left
| option | verdict |
| --- | --- |
| Openers all announce as the peak ends, so that a quiet member wakes once for five | Built. Quiet members got each round 50 ms later than the tests allow, for a gain that we put at 0.5 ms. Taken out. |
| Members send their votes in turn | Not built. It would flatten the one slow round that is left in 30, but it lengthens every step of the vote, and the worst height would have to be argued and attacked again. With plain long polls, the whole window's read p99 is now within 16 ms of the median round's. |
| Vote at a low priority | Not built. A low priority did little for preparing, and a thread that is held back keeps one of Go's processors from the next share. |
| Let the heap grow further between collections | Not built. It would save under 1 ms, and memory has a limit too. |

The usual round's read p99 is about 80 ms, because the machine is full during the burst. Stub servers that do no work take 66 or more, so no change to the members can bring that to 40.
