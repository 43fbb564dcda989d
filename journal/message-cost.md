# Four failures that looked like slow cryptography

## The problem
With all 120 members on 8 cores, four fault scenarios missed a limit on time. Two cleared a backlog at 8.4 and 5.8
rounds a second, where 10 is required. One took 20.8 s to resume after everybody restarted, where 15 is allowed. Under
the `everything` attack a turn took 13 s, where the schedule allows 10, and the beacon stalled for 96 s.

We put all four down to cryptography, by calculation, and planned to send shares uncompressed. A profile of the whole
machine under the attack said otherwise: 41% of it was writing and reading messages, 8% was Go's monitor thread
waking for them, and only 7% was idle. Each failure had a cause of its own.

## Polls
A member whose height was taking long asked all 119 others for their height, every second. That is 28,000 messages
a round, twice the shares, and it began exactly when the beacon was in trouble. It now asks 8 at random. One member
that knows better is still found, because whoever learns from it can then be asked too. Likewise a slow round now asks
only the members whose shares are missing. Messages fell to 18% of the machine, and 30% of it was idle.

## Starting
Checking a genesis took 318 ms, with four pairings for each member. They are now checked together, under secret
weights, in 124 ms. Only if that fails are members checked singly, to name the wrong one. Links no longer use the
post-quantum key exchange, since everything on them becomes public.

## Backlogs
Rounds a second on 8 cores, one run each unless two are shown. "Local" is 8 cores of a machine that was also
doing other work, after another scenario on the same chain.

| change, each on top of the last | `split` | `long-halt` | `long-halt`, local |
| --- | --- | --- | --- |
| before | 8.4 | 5.8 | |
| fewer polls; shares travel 8 to a message | 16 | 12 | 7.4 |
| a backlog goes ahead of agreement; an overdue epoch does not queue behind a block | 8.8 | 9.5 | 6.3 |
| 32 to a message from a pipeline of 64; ten rounds to a check | 45, 35 | 22, 25 | 18 |

The first row passed, by luck. Refilling the pipeline only when half empty had also halved what is released during a
halt, so a backlog of 20 needed three exchanges among 81 members, each waiting for the slowest new link. Now it needs
one. The second change made nothing measurably better. It stays because a member with two cores has a single
background thread, and an overdue round could wait there for a whole block's check.

The faster backlog then broke another limit: gaps of 5.0 and 5.6 s, in both runs of `long-halt`. Once only the reserve
is left, rounds are paced 4 s apart, and each member counted that from its own opening of the round before. But the gap
runs from the first member's opening to the 81st member's release, and after a backlog those openings are over a second
apart. Earlier runs had shown gaps of up to 4.96 s, which we should have taken as a warning. The pace now counts from the
release of the round before, and from at most 2 s before its opening. The longest gap was then 4.02, 4.14 and 4.17 s.

The clock of this measure starts at the first round, which arrives with up to nine others. So it flatters short backlogs.

Later runs showed that this is not the end of it: `everything` and `kill-all` [still fail on 8 cores](../docs/results/faults.md#where-it-still-fails), some of the time.

## What lost
| option | result |
| --- | --- |
| socket calls that bypass Go's scheduler, on members' links | 28.6 and 28.9 ms of CPU a round against 30.3: not worth `unsafe` |
| shares uncompressed in blocks | not built. It would save 95 of an epoch's 247 ms, but double the block. At the 100 Mbit/s that we ask for, that adds 1 s inside the propose timeout to save 0.3 s outside it (calculated) |
| a few members open a backlog, and the rest check their openings | not built. It helps only where members share cores, and costs real ones a trip |
