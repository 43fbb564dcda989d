# What a member costs, and what keeps a round's path clear

## The problem
At 120 members a round cost each member 34 to 38 ms of CPU, and reached clients after 13 to 16 ms at p99. We wanted 0.6 and 0.8 of that.
At 300 members on 16 cores the lag p99 was 735 ms, and we wanted 100. The maker's CPU was the next limit on a committee's size.

Unless it says otherwise, a figure is measured, with real members on virtual EPYC cores. Runs on 32 cores had the machine to themselves. Runs on one or four cores
shared a busy machine, where **one build's times differ by up to half from run to run.** So there we go by shares of a profile, which are steadier.
[The results](results/before-the-whole-target.md#a-members-cost) have the present figures.

## Where the time went
This is `perf` over all 120 members on 32 cores, in the benchmark's 15 rounds, which hold one whole block. A round cost 36.4 ms.

| part | share |
| --- | --- |
| curve arithmetic: checking the block, decrypting, dealing, and checking each opening | 52% |
| Go's scheduler and its monitor thread, with their system calls | 17% |
| reading and writing messages | 9% |
| chores that find nothing to do: the fetcher, the hearings and the monitor | 7% |
| allocating and collecting | 5% |
| syncs | 2% |

We had expected the syncs to matter. What matters is waking up. A member sleeps for 98% of the time, and each wake-up finds cold caches and rouses three threads.

## The roofline
A product in the field takes 31 to 34 ns in gnark-crypto's assembly, a square root 14 µs, and an inversion 4.3 µs. An addition of points needs six products if
many share an inversion, which is 0.2 µs. With n members, a quorum of q and B rounds an epoch, these floors follow (calculated).

| step | what it must do | floor at 120, 300, 1,000 | before | now |
| --- | --- | --- | --- | --- |
| make a block, s | q·n roots, and q·n·(B + 15) additions | 0.24, 2.0, 29 | 0.38, 3.0, 44 to 59 | 0.32, 2.3, 33 |
| check it, ms | q proofs of 0.27 ms, and 12·B·n + 3.5·B·q additions | 32, 120, 550 | 73, 240, 1,240 to 1,470 | 50, 146, 590 |
| deal, ms | 96·n additions | 2.3, 5.8, 19 | 6.2, 15, 69 | 5.2, 9.4, 49 |
| decrypt an epoch, ms | B products in constant time, of 0.32 ms in circl | 10, 24, 41 | 13, 41, 110 | 10, 24, 42 |
| open a round, ms | 36 to 50 additions a share, and a pairing | 1.3, 2.7, 5.8 | 1.9, 4.7, 19 | 1.6, 4.2, 11 |

The measured columns are the best of three or four runs of `BenchmarkCosts` in `dealing`, and single runs at 1,000. With a cheating dealer the maker needs 0.61, 3.7 and 51 s, where it needed 0.68, 4.7 and 59.
A certificate costs 3 to 17 ms, and we left it alone. Products are now 72% of the maker's time, so **with these bytes there is little left to gain.**

## What each change gained
| change | gain, by itself |
| --- | --- |
| All of a set's proofs go side by side and share inversions. The doublings of each subgroup check also serve the proof's product (`curve.MulEach2`). Each verdict is still exact. | About 0.3 of a commitment's 0.6 ms, which is most of the check's gain at 120. We had written that proofs [cannot be batched](cheaper-arithmetic.md#what-is-left). Their equations cannot, but their arithmetic can. |
| Batches are always full. Points that meet in a bucket come back as their sum, and mixing goes by diagonals. | Most of the maker's gain. Not timed apart from the next. |
| A subtraction without a branch. | gnark-crypto's takes 12 ns on random numbers, and an addition has six. |
| R is kept from the check for decrypting. | The table's row for decrypting. |
| The kernel may end a member's sleeps 1 ms late (`offpeak.LoosenSleeps`). | The runtime's monitor fell from 6.4% to 1.2% of a member. |
| More garbage between collections (`offpeak.AllowGarbage`). | They were 5 to 8%, and should come half as often (calculated). It costs up to that much memory. |
| Chores and the links' deadlines fall on shared beats. The runtime wakes for a deadline even after it has been moved. | Not timed alone. |
| Links make their system calls directly, an inbox is a heap, and ticks repeat less. | Not timed alone. [Direct calls once gave 5%](message-cost.md#what-lost). |
| A timer of the kernel's wakes the runtime at the due time (`reveal.sharpen`). | A member wakes after 0.16 ms, and not 0.76 (7 members, p50). |
| A Go client hands a round over before it prepares the next one's check. | 1.2 ms of lag (7 members, p50). Only a trace of each step showed it, since we had looked at the servers alone. |

## One rule for work that can wait
A low priority was not enough. With pieces, every member gets a block at the same moment, and ten threads of low priority on a core weigh as much as one that matters.
On a member's own two cores, the check of a block also shares caches, and often a physical core, with the round.

So **work of low priority stands still through each peak,** from 125 ms before a due time until 250 ms after (`background.Yield`, `offpeak.Pause`). Before, it only did not start then.
It does not stand still while rounds are late or its height is urgent, so the promise of 5 s is untouched. The price is that such work takes up to 23% longer.
[We had refused this](epoch-work.md), as putting a clock into the mathematics. But nearly all the arithmetic passes through one function, which now has one call, and only threads of low priority heed it.
We did not measure this rule alone.

## A round's path
These are medians in ms after the due time, from a traced build on 32 cores, before the last two changes above.

| | 120 | 300 |
| --- | --- | --- |
| a member with readers wakes | 1.1 | 3.0 |
| it has a quorum of shares | 3.2 | 7.4 |
| it has opened the round | 6.5 | 13.7 |
| the first of three has stored it, and the mirror has it | 7.4 | 12.9 |
| the mirror has checked and stored it | 9.7 | 14.6 |
| a client has it | 12.6 | 17.2 |

Arithmetic takes nearly twice as long there as in a loop. Three pairings and two syncs stand in a row, and each is there for safety.

## All together
One pair of runs at 120 members on 32 cores, on a busy host, gave 31.2 ms of CPU against the release's 40.9. Lag was 12.6 ms against 11.6 at p50, and 16.2 against 24.6 at p99.
Three more runs of much the same code gave 32 to 35 ms, and a p99 of 12 to 15. That code had pieces and cheaper votes too. It still lacked the looser sleeps, the rarer collections and both gains in lag.

Three hundred real members had a lag of 17 ms at p50 and 23 at p99, and 18 ms of CPU. **That flatters,** since the 30 rounds ended before the block was sent.
We also tried to compare the two versions on four cores, which taught nothing: both started late, and the release did not finish in time.

## What lost
| option | why |
| --- | --- |
| Interpolating on two cores. | After a sleep it took 1.17 ms against 1.08 at 120, and 2.7 against 3.4 at 300. The second thread wakes too slowly. We took it out. |
| Eight products at once, with AVX-512. | It might make the maker five times faster (calculated). But no library that we use has it for this field, and it would be our own assembly. |
| Hints with each dealing. | They would save a third of the maker's time, for a third more bytes (calculated). This is the next step if 1,000 members need one. |
| Mixing by FFT. | Each twiddle is a whole multiplication of a point, so it loses twentyfold at 1,000 (calculated). |
| Our own constant-time multiplication. | It would save about 1% of a member (calculated), on the code that holds the lasting keys. |
| Sending to a round's openers later than to members with readers. | It would help only where members share cores. |

## What is left
No part is large any more. After each block every member still tells every other three times: its signatures, its height and a heartbeat. Each is about 1.5% of the CPU at 120 members (calculated).
The monitor builds a whole report every second (2%), and the store compares its two copies every minute (4 to 6%).

## Why memory rose, and what came back
A member had grown from 56 to 86 MiB. One member's own memory was 49 MiB against the release's 32, and its pages of the program 30 against 25.
About 17 MiB were live, against 11. The rest was the 24 MiB of extra garbage, which a start and a backlog need, and which we had allowed for good.

**Now only a rush gets it:** the first 5 s, and any time when rounds are over a period late (`offpeak.BoundGarbage`).
Also, until a chain's first block, every step of agreement listed all the peers twice to learn the protocol. That was 144 of the 270 MB allocated in the first minute. One list of 67 MB has gone. We did not time that alone.

| 120 members, alternately on 32 cores | CPU, ms | lag p99, ms | memory; the highest peak, MiB |
| --- | --- | --- | --- |
| the release, while the host stalled | 43.2 | 67.0 | 53; 65 |
| both changes | 22.9 | 13.1 | 69; 102 |
| the release | 35.2 | 16.1 | 56; 68 |
| both changes | 20.5 | 11.7 | 68; 102 |

Against the release's one sound run, CPU is 0.58 and 0.65, and lag 0.73 and 0.81. **That does not show that either target holds,** and neither change should have helped them.
Memory is still 12 MiB over the release's, which the larger program and the larger live heap explain. The peak has not fallen.

More collections must cost some CPU, but we could not see it. On ten cores of a busy machine, a first form of the rule took 18.7 and 19.9 ms, and the code before it 14.9 and 25.2.

A profile of the code before these changes, at 21 ms a round on 16 cores, shows why no small step secures 0.6. Arithmetic is about half, and near the floors above. The scheduler and its monitor take 15%, and the links 12%.
The chores of each second take 10% in all: the report 3.1, the fetcher 2.8, the key folders 1.3, addresses 1.2, hearings 0.9 and the protocol 0.7. Running them only on a change is the next step, and was not tried.
