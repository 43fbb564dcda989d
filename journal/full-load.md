# The full load on one machine

**Problem.** With 120 members, four mirrors and the whole load on 32 cores, delivery lag had a p99 of 324 to 348 ms.
The target is 250. The work here made the usual round faster, but the rounds during a block decide the p99.
[Moving that work](preview.md) then met the target.

## The usual round
A profile of a mirror with 16 threads put 57% of its CPU in Go's scheduler, waking idle threads. Four mirrors with 32 threads
each spent 50 µs a read. And by calculation the first 200 ms after a due time ask for about 270 ms of the whole machine.

Measured on idle EPYC machines, seven rounds a run, with fresh mirrors behind one cluster. Each figure is one run's
median round's p99, in ms. Runs whose host took much time from the machine read up to 90 ms higher, and are left out.

| threads a mirror | socket calls | the load | other | p99 | mirrors' cores |
| --- | --- | --- | --- | --- | --- |
| 32 | ordinary | old | | 211, 234, 242 | 14 to 17 |
| 32 | ordinary | new, with raw calls | | 195 | 17 |
| 8 | ordinary | old | | 211 | 12 |
| 8 | ordinary | 8 threads for 10,000 waiters, not 4 | | 188 | 12 |
| **4** | **ordinary** | **8 threads** | | **172, 190** | **10** |
| 4 | raw | the same, raw | | 160, 166 | 9 to 10 |
| 4 | raw | the same | reads wait while the herald writes | 156, 162 | 9 |
| 4 | raw | old | the same | 166 | 9.5 |
| 4 | raw | 16 threads | the same | 143 | 9 |
| 4, 6, 8 | raw | 8 threads | reads wait 25 ms longer still | 164, 154, 152 | 8 to 12 |
| 4 | ordinary | 8 threads | the herald wakes its crowd 200 ms later | 184 | 10 |
| 4 | ordinary | asks again 200 ms later, which is a lighter load | | 170 | 10.5 |

So a devnet's mirrors now divide half the machine, and the load's crowd has twice the threads. Each gave about half of the
gain. Neither is a change to the product. Holding reads back ended the herald's writes 10 ms sooner, but the p99 hardly
moved, so it was not kept. A run with pinned mirrors was spoiled by a late chain, and not repeated.

## During a block
`tallylab bench --nodes 120 --rounds 30 --mirrors 4 --rate 300000 --waiters 40000`. Four rounds in 90 fall in a block. This
window holds all four, so its p99 is worse than a long run's.

| | lag p50 | p99 | the median round's p99 | the block's four rounds | read p99 |
| --- | --- | --- | --- | --- | --- |
| before | 158 | 336 | 242 | 451, 336, 311, 328 | 479 |
| 4 threads, raw calls | 122 | 516 | 170 | 406, 303, 270, 598 | 1,032 |
| again | 125 | 406 | 180 | 475, 324, 291, 532 | 1,311 |
| with 39 down | 100 | 279 | 141 | 389, 291, 197, 180 | 336 |
| 8 threads, raw calls | 130 | 487 | 191 | 426, 311, 340, 680 | 901 |
| again | 135 | 348 | 193 | 414, 246, 303, 344 | 1,024 |
| **4 threads, ordinary calls**, on a host that took 3% of the cores | 170 | 393 | 248 | 508, 315, 348, 373 | 1,753 |

During a block, fewer threads did no better for waiters, and worse for reads. The likely reason is that the kernel
shares a full machine by the thread. What was left to try was in the members: less work in a block, or spread more thinly.

**Raw calls** skip Go's scheduler, and saved a tenth of the CPU. We suspected them of the 500 to 680 ms rounds, since a
thread that the kernel holds back then keeps its processor, and took them out. The one run since had no such fourth
round, but reads were no better. So that is not settled.

**Wrong guess.** We tuned on seven rounds without a block, and at first thought that the target was met.

## A client that hangs up
A held request kept its place for its whole wait. Parking it in a read would notice at once, but the next requests would
then wake goroutines in the middle of the herald's writes. Instead it looks at its socket now and then: every second at
a member's public port, and elsewhere every 3 s, which a waiter for a 2 s round never reaches. This works only on Linux.

## A silent server
The load's readers used to wait 5 s for a silent server. Now they leave after 250 to 500 ms; the Go client hedges after 250.
A read still counts from its scheduled time, and a late answer is still checked. One of three mirrors was frozen under
15,000 reads a second, for 30 s on a busy machine. Before, 121,876 reads failed. Now none did, and the worst took 516 ms.
