# Beside `e9cccf82`, under one load

The release and the final product took turns on a virtual machine of 32 EPYC cores that did nothing else. The load generator and the clients were the newer commit's for both.
[The last attempt](side-by-side.md) failed because today's clients could not follow `a16f3d4`. They follow `e9cccf82`, which was first tried at 7 members.

    npm ci --prefix js && npm run build --prefix js
    lab/scripts/compare.sh e9cccf82 a698c894 -- --members 120 --lookahead 166s --warmup 14s --read-warmup 4s --rounds 30 \
        --mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8 --ts-clients 48

That takes 13 minutes. Here the script was given each built program in turn, with `REPEATS=1`. Every run is below, in ms and in the order played. None had a wrong answer.

## The final product
`a698c894` has the product of `cef68ca0`. No run lost a read, and no waiter or Go client missed a round. **The release's first run failed,** since TypeScript clients missed 79 of 1,440 deliveries.

| | `e9cccf82` | `a698c894` |
| --- | --- | --- |
| **lag p99 of 40,000 waiters** | 235.5, 170.0, 172.0 | **133.1, 109.6, 116.7** |
| their p50 | 85.0, 61.4, 65.5 | 56.3, 50.7, 49.7 |
| lag p99 of real Go clients | 214, 160, 234 | 127, 109, 110 |
| lag p99 of TypeScript clients | never, 717, 8,101 | 14,103, 1,711, 744 |
| their p50 | 30,006, 242, 294 | 275, 148, 145 |
| read p50 | 237.6, 6.6, 17.2 | 79.9, 14.3, 8.2 |
| read p99 | 1,933, 705, 803 | 909, 721, 590 |
| CPU a member a round | 27.1, 23.1, 24.1 | 27.2, 26.2, 26.0 |
| the mirrors' cores | 13.1, 11.2, 11.8 | 12.7, 12.0, 11.7 |
| the machine was busy, % | 94, 77, 83 | 90, 84, 82 |
| the host took, % | 1.8, 0, 0.1 | 0.2, 0, 0 |

The median lag p99 fell by 32%, and the ranges do not overlap. Those of the reads do. The median member costs 9% more CPU. The limit was the machine in all six, and in four the report also called the load a bottleneck.

## Why TypeScript clients are seconds late
We played the six again, and read `/proc/PID/schedstat` of each Node process every 2 s. **That machine's host took up to 28% of it, and five of the six runs failed.** They compare nothing, but they show that 32 cores have no slack for this load.

| | `e9cccf82` | `a698c894` |
| --- | --- | --- |
| the host took, % | 27.9, 10.0, 2.9 | 20.6, 21.8, 0.3 |
| lag p99 of the waiters | 1,376, 483, 332 | 1,114, 1,442, 139 |
| deliveries that they missed | 90, 0, 0 | 434, 5, 0 |
| reads lost, in millions | 15.3, 6.5, 0.46 | 14.9, 13.1, none |
| lag p99 of real Go clients | 947, 406, 336 | 834, 933, 146 |
| lag p99 of TypeScript clients | never, in all three | never, never, 2,073 |

**The figure mostly measures their start.** The benchmark puts 12 clients on one thread, and does not wait until they have connected. Each checks the genesis, which [takes 2 to 3 s](../../js/README.md#speed) at 120 members.
In the run that passed, each thread was never idle for its first 40 s, in which it computed for about 33. Its last 30 s took only 6 to 11% of a core.
In the other five, the threads were never idle at all, and mostly waited for a core. We did not profile them, so that it was the genesis is inferred from the sum.
A fair figure needs a window that opens once they have all connected, and cores that are not full. That was not run.

## An earlier product
`28fa2011` has the product of `68920fde`. None of these runs missed a delivery or lost a read.

| | `e9cccf82` | `28fa2011` |
| --- | --- | --- |
| **lag p99 of 40,000 waiters** | 200.7, 155.6, 170.0 | **126.0, 104.4, 107.5** |
| their p50 | 72.7, 59.9, 60.9 | 54.8, 47.1, 48.6 |
| lag p99 of real Go clients | 211, 163, 147 | 115, 105, 99 |
| lag p99 of TypeScript clients | 23,896, 721, 785 | 10,035, 488, 869 |
| read p50 | 114.7, 8.6, 7.7 | 56.3, 5.8, 6.5 |
| read p99 | 1,458, 746, 713 | 1,040, 442, 471 |
| CPU a member a round | 25.5, 23.1, 23.2 | 27.0, 24.5, 25.4 |
| the mirrors' cores | 12.8, 11.4, 11.5 | 12.7, 11.5, 11.7 |
| the machine was busy, % | 90, 78, 78 | 90, 80, 81 |
| the host took, % | 1.0, 0, 0 | 0.1, 0, 0 |

The median lag p99 fell by 37%, and the ranges do not overlap. A member costs 6 to 9% more CPU. There is no distance on one machine, so this does not show what the head start gains.

**The limit was the machine in all six,** since the load takes 11 to 13 of its cores. In the first pair the report also called the load a bottleneck, and TypeScript clients were 10 and 24 s late. Why that pair was slower is not known.
Reads were slowest in rounds 48, 49 and 53 of nearly every run of both versions.
