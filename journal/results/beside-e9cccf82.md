# Beside `e9cccf82`, under one load

The release and `28fa2011`, whose product is that of `68920fde`, took turns on a virtual machine of 32 EPYC cores that did nothing else. The load generator and the clients were `28fa2011`'s for both.
[The last attempt](side-by-side.md) failed because today's clients could not follow `a16f3d4`. They follow `e9cccf82`, which was first tried at 7 members.

    npm ci --prefix js && npm run build --prefix js
    lab/scripts/compare.sh e9cccf82 28fa2011 -- --members 120 --lookahead 166s --warmup 14s --read-warmup 4s --rounds 30 \
        --mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8 --ts-clients 48

That takes 13 minutes. Here the script was given each built program in turn, with `REPEATS=1`. Every run is below, in ms and in the order played. None missed a delivery, lost a read or had a wrong answer.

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
