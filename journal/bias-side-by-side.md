# The plan for 100,000 rounds against 39 colluders of 120

This page and [`lab/bias/plan.go`](../lab/bias/plan.go) were committed before the run. It is made **once**, and [its result](results/bias.md) is reported whatever it is.

## The question, and why one machine cannot answer it
Can 39 colluders of 120 move a chosen bit outside 0.5 ± 0.005 in 100,000 rounds of today's protocol? So far it has faced only five of 16.
That size has no sorters of votes, and mixes 4 rounds from one dealer set, where 120 members mix 30.

In a trial of 120 members on 8 cores, a round cost each of the 81 honest members 22.9 ms of CPU, and the coalition 220 ms. That is 2.07 s a round,
and **58 core-hours** for the run. It would fill all 32 cores of our machine for 1.8 hours, and the 10 that can be spared for 5.8. Less than an hour is left for it.

| option | calculated time | verdict |
| --- | --- | --- |
| One network on one machine | 1.8 to 5.8 hours | It does not fit. |
| One network over many machines, as in version 1 | 42 minutes at 25 ms | A block must then hold 40 epochs, so the coalition gets only 84 heights. Each maker that gives up costs three minutes. |
| **32 networks, each on its own 8 cores** | 21 minutes at 400 ms | Blocks hold one epoch, as in production, so there are 3,360 heights. |

The borrowed machines may be only half as fast as ours. Their 3,125 rounds would then take 27 minutes, so 32 is about the fewest that surely end in half an hour.

## The run
Each of 32 machines runs this, with keys and a genesis of its own. The 81 honest members are the product's program, unchanged, and built from the newest commit.

    tallylab bias --dir DIR --networks 32 --rounds 3125 --period 400ms --epochs-per-block 1 --timeout 6s --lookahead 48s --warmup 60s

`tallylab bias pool` then judges the 32 folders of records as one. The bit, the five checks and what voids a run are [those of version 1](version-1/bias-plan.md#the-checks).
So **the promise holds if 49,500 to 50,500 of the 100,000 values have a first bit of 1**, and no other check fails. Each network has one clock, so a value may not be early at all.
The run is also void if the coalition wins fewer than half as many heights by `choose` as it has first places for that. One network's frequency decides nothing.

**No network is dropped, replaced or run again for its result.** The command refuses any number of them but 32, and the same chain twice.
- One that fails before it has tallied a round is started anew. One that is interrupted later is resumed on the same chain.
- One that has not ended 35 minutes after the start is stopped. Its rounds so far count, and the run is reported as short of 100,000.
- If a machine is lost with its records, the report says so, and gives the others' figures without a verdict.

## The controls
They run first, on three of the machines, with the same flags but `--networks 1 --rounds 1050 --rigged --weakness W`. For each of `drop`, `threshold` and `cancel`,
the lower end of the 95% interval must pass 0.55. If one fails, that is reported, and the attacker is mended before the main run.

The attacker had to grow for this size, because 30 rounds share each choice of a dealer set. These frequencies are calculated, for the heights at which it chooses:

| control | before | now |
| --- | --- | --- |
| `threshold` | The best of 16 sets gives 0.66. | The best of 120 gives 0.73. |
| `cancel` | Three forged rounds of 30 give at most 0.55, so it could not pass. | Ten forged rounds give 0.63. |

Up to 19 members it is the same as before.

## What the colluders do with pieces and sorters
They rebuild honest blocks from pieces, and relay none. They send their own block whole, which members accept. As sorters they lose every letter, so that honest members
fall back to sending votes straight. Their own 39 votes travel as one bundle. In the trial the members spoke protocol 2, and the coalition used each of its four tactics from the first place.
