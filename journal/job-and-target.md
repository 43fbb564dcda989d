# The job, and the one number

**Problem.** "A fast beacon" can mean many things, and most of them can be met by a bad beacon. We needed a
number that only a good one can improve.

**The job.** Every 2 s, publish one value that no 39 of 120 operators can steer or learn early. Deliver it to
every waiting client with a proof, and keep it verifiable for five years.

**The number.** Delivery lag: from a round's due time until a client holds the *verified* value, p99 over
clients and rounds. A missed delivery counts as infinite. The number counts only while every promise holds.
After it come CPU a node a round, and bytes of history a round.

| target | |
| --- | --- |
| members | 120, of which 39 faulty, up to 200 ms apart. 240 is reported and not promised |
| readers | 40,000 waiting, and bursts of 300,000 reads a second |
| history | 78.9 million rounds (calculated) on one ordinary disk |
| lag, p99 | 250 ms on one network and 500 ms across regions, also once crashes have settled |
| lag under attack | p99 1 s, and never 5 s without a round |

For scale, drand reports 850 ms on average with 23 nodes (read).

**What was wrong with the first draft.** A review that had not seen the design found four holes.

- One server with a signing key met it. So the promises became a condition of the number.
- It rewarded opening early. So lag starts at the due time, and early is a failure.
- It stopped the clock on arrival. So the clock now includes verification.
- It asked for the same lag under attack as in health. So attack has its own target.
