# KB21: The brief's own load loses reads and deliveries

**State:** open. **Found by:** a tester. **Test:** `TestAFullServerRefusesACrowdCheaply`, for one suspected cause

**How it shows.** At bd7d54a, on 32 idle cores, six runs of six broke a promise (P27, P30, P35). No answer was wrong.

    bin/tallylab bench --bin bin/tallyglass --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s \
        --rounds 30 --mirrors M --rate 300000 --waiters 40000 --shipped --clients 8

| mirrors | deliveries missed, of 1,200,000 | reads lost | longest gap |
| --- | --- | --- | --- |
| 5 | 0; 1,029; 213 | 1,627,019; 0; 0 | 2.1; 9.7; 15.6 s |
| 24 | 10,325; 496; 180 | 7,822,139; 3,932,791; 3,197,616 | 2.3; 2.2; 2.2 s |

[R12](R12-crowd-collapses.md), after all mirrors crash, and [UP1](UP1-second-stream-late.md) may have the same causes.

**Cause.** There seem to be two, and neither is proved. Five mirrors have too few places, and a full mirror's one accepting goroutine looks at up to 384 connections for each refusal, so its listen queue overflows. The test shows only that search.
With 24 mirrors the cores are full. Reads then queue until they time out, where they should be refused, and waiting clients miss rounds behind them.

**What is left to try.** All of it. The measurement needs the whole machine, so CI cannot play it.
