# KB11: Under a flood, a height can take longer than its block lasts

**State:** open. **Found by:** the fault scenarios. **Test:** `TestBlocksKeepUpUnderAFloodOnOneCore`

    taskset -c 0 go test ./cmd/tallylab -run UnderAFlood -crowded

**How it shows.** At 120 members on 8 cores, heights took [up to 102 s](../version-2-at-full-size.md) for blocks of 60 s (P21, P94). Sixteen members on one core show the like in two minutes, and run out of sealed rounds.

**Cause.** Makers pile up when the cores are full. We traced one height of `worst-order`, at 16 members on two cores. It took 42 s for a block of 40 s, and 22 s of that passed before any block had a voucher.

1. The colluders flood each member that begins to make a block. It answers at the usual priority, and does its arithmetic at a low one, on a single thread. The budgets grant colluders most of a core at each member, however few cores it has.
2. The first honest makers had their blocks after 7 s. But the colluders withhold their vouches, so every honest member must check the block.
3. The next waves begin by the clock. Those members dealt and mixed blocks of their own on that same thread, and drew the flood. Their checks took 7 to 11 s, where the others' mostly took 1 to 2 s.
4. That let more waves begin, until all 11 honest members were makers.

The five colluders' own processes took over a quarter of the cores, too. We have not traced a run of 120, so there this cause is likely and not proved.

**Attempts that failed.** Each row is `worst-order` at 16 members on one core, once, but the first, which was played twice. Blocks last 40 s.

| change | heights, in seconds | verdict |
| --- | --- | --- |
| none | 32, over 50; over 50 | failed |
| Arithmetic keeps the usual priority. | 38, over 50 | failed |
| Peers may ask for a twentieth of the work. | 30, 49, 47, 43 | failed |
| A member checks others' blocks before it works on its own. | over 50 | failed |
| that, and the usual priority | 35, 33, 47, 53 | failed |
| none, but the colluders have a core of their own | 37, 46, 44, 46 | passed, with nothing left sealed |
| none, but they play `just-in-time`, which has no flood | 28, 31, 27, 31 | passed, with the core full for 7% of the time, and not 67% |

None was kept. **What is left to try:** put the later waves off for as long as an earlier maker still gains tokens. Colluding makers must not be able to feign that.

`worst-flood` plays `worst-order` and `flood` together. It passed at 7 members on two cores.

**What the flood costs.** In the first 80 s of the test's run, two members used 9 s of the core each, and the least busy 1 s. We sampled all 17 processes for 40 s of it.
Answers to `WantRounds` took 8% of the samples, to `WantHistory` 6.5%, and to `Poll` 6%. Reading links took 10%, and the arithmetic of blocks 3%.

**A trial that passed.** `member.links.receive` dropped each peer's questions beyond five a second of each kind, with ten saved up. Each row is one run.

| code | certified after, in seconds | longest gap | core full |
| --- | --- | --- | --- |
| unchanged | 52, 56, 63, 61 | 20.5 s | 82% |
| the trial | 33, 37, 31, 30 | 2.4 s | 39% |

It is not in the product. An honest member that catches up may ask for rounds and history faster than that, so those kinds need their own bound, which was not tested.
