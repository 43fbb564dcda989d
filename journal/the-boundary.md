# The boundary: a trustworthy load, and who goes first

The *boundary* is the moment when a round falls due. Members open it, mirrors write it to 40,000 waiters, and reads double, all at once.
Figures here are in ms, from single runs of 7 to 16 rounds on 32 EPYC cores. [The results](results/delivery.md) have the longer runs.

## Making the load trustworthy
The load called itself a bottleneck in every full run, so nobody knew how much of a figure was the server's. It now runs on event loops, with
the same rate, burst, mix and checks. The kernel notes when each answer arrives, so the load can say how long the answer then lay unread.
A stub server with every answer ready gives the floor of each figure.

The first version flattered itself. It had eight threads for the reads, and in the burst each needed more than a core. That showed only as reads
"queued for a connection", which we took for the server's doing. There are now fifteen, and the report says what share of the queue is the load's own.
It still takes 7 cores, at about 20 µs a read, mostly in the kernel. It still reports itself as a bottleneck on one machine, and rightly.

## Where the time goes
We sampled every core with `perf`, and sorted the samples by their time after the due time.

| after the due time | `698e004` | now |
| --- | --- | --- |
| members keep cores busy | 25 cores at first, until about 75 | 9 cores, until 25 |
| the first waiter has the round | 43 to 59 | 15 |
| 99% have it in their socket | 145 to 178 | 56 to 83 |
| 99% have read and verified it | 158 to 211 | 73 to 91 |

The burst of reads takes about 23 cores, the load's and the mirrors' together. The waiters need about 1.9 core-seconds on top of that, so the machine is
full for some 125 ms. No order of work avoids a queue. The order only decides who stands in it.

## Who goes first
With quiet members and event loops, lag p99 was at first hardly better than before, because mirrors answered reads in the middle of a broadcast.

| during a broadcast | threads a mirror | lag p99 | read p99 |
| --- | --- | --- | --- |
| reads go on, and the writers yield to them | 4 | 184 | 74 |
| the same | 8 | 120 | 104 |
| the writers do not yield | 8 | 131 | 81 |
| one thread goes on reading | 8 | 100 | 77 |
| **reads wait** | 4 | 86 | 85 |
| **reads wait** | 8 | 91 | 87 |
| reads wait, and the crowd has twice the threads | 8 | 73 | 80 |
| reads wait, and waiters act as the shipped clients | 6 | 77 | 61 |

Reads now wait, which costs them little: their queue is the same work either way. The price on a mirror with cores of its own is a pause of about 10 to 20 µs
for each waiter, divided by the cores. We guessed that it would be enough for the writers not to yield, but Go's scheduler let the reads in anyway.

## What we did not keep, and what is left
From the third row on, those runs also had quiet members learn the round at 400 ms and not 200, and block work begin at 500 and not 250. Over a
whole block that took read p99 only from 295 to 270, and lag from 85 to 84. It was not worth a change to the protocol's timing.

Read p99 was still several times that of the usual round whenever the window held the end of a block's agreement. We guessed at the voting,
and [a profile](what-members-do-at-once.md) showed that to be only half of it.
