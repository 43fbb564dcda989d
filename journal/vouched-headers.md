# Taking the block out of consensus

## The problem
In version 1 a turn of consensus included carrying a block to 119 members and checking it. Three things followed.

- A slow uplink failed honest turns. At 100 Mbit/s, silent colluders alone failed 4 of 7 (measured), and the lookahead assumed that none fails.
- A faulty turn wasted 10 s, so 39 in a row needed a lookahead of 11 minutes. At 240 members no setting was covered.
- A member could vote at a height of which no other member knew yet. So one that had lost its record could not find out where it might have voted.
  [That story](lost-records.md) has its own page.

## Options
These figures are calculated, for 120 members.

| option | lookahead | verdict |
| --- | --- | --- |
| keep blocks in the turns, with longer timeouts | over 11 min | Colluders can always make the carrying slower. |
| an engine of our own, with BLS votes | 2 min | It is home-made, and [lost](consensus-engine.md). |
| two decisions an epoch | 3 min | It changes every format, and doubles the votes. |
| **make and check blocks outside, and order a vouched header** | **5 min** (6 as built) | Chosen. Readers' formats stay as they were. |

[The protocol page](../docs/PROTOCOL.md) has the rules. Makers can overlap, which turns cannot, so 39 faulty makers cost three waves and not 39 timeouts.

## Where the build left our plan on paper
**Vouching takes two steps.** On paper a member signed as soon as it had checked a block. A rebuilt record then had to claim that it might have vouched, which
blocked the next 39 from returning at the same height. With waves 30 s apart and a block a minute, a third wave in one height halts the chain. Tokens and a roll
cost one more round trip to the maker and 2 KB a member, and let any number of waves return.

**A proposal is awaited for ten hops, and not five.** We must stay on schedule with one-way trips of 1 s. Five hops are exactly 1 s, so honest turns would fail until the
timeouts had grown. Ten cost a faulty turn 1 s more.

**The genesis keeps its format.** A hop is a tenth of `timeout_ms`, and the waves follow from the block's size and an uplink of 100 Mbit/s. New fields would have
changed the chain hash in both verifiers and all their vectors, for settings that cannot be changed later anyway.

**A maker does not keep its block over a restart.** Members check one block from each maker, so a restarted maker's second block is refused by those that remember its first.
That costs one wave. It cannot stall a height: the honest maker that restarted first, or never, has a block that everybody will check.

**Waves count only time in which a quorum is linked.** By the plain clock, every member would be a maker at the end of a halt of a minute, and 120 blocks would be made at once.

**A member fetches the block of a value that stays undecided.** A voucher puts a block on 42 honest disks, but only at one instant. During a long stall they could be lost one by one.

## What 120 processes taught
The first version passed every scenario at 7 members. At 120 it fed on itself whenever the machine was short of cores or the network was slow: a late maker brought
more makers, whose blocks everybody checked, which made all of them later. Each figure here is from one run, with all members on one machine.

| what we saw | what we changed | afterwards |
| --- | --- | --- |
| With one-way trips of 1 s and 39 dead, a member received about ten blocks a height, and 129 KB a round. | The waves are put off once when a block is found valid, and later waves last longer. | 73 KB |
| On 4 cores the longest gap between rounds was 4.7 s, and 8.3 s in the next run. Version 1's was 4.8 s. | The first block is spread over 18 s, not 10. Repairs wait while votes are still arriving, and signatures are repeated every 3 s, not every second. | 4.1 s |
| With 39 invalid blocks to check first, every honest member became a maker, and rounds came 11 s late. | The waves stand still during a check, and checks keep their low priority until half of the buffer is gone. | on schedule |
| 39 makers that sent rolls without end kept every member signing, and the height was never decided. | A member signs only a few rolls a wave for each maker. | decided |
| Under the worst attack, honest turns failed on a saturated machine, and one height took 222 s of the 224 s allowed. | Prevotes are awaited for six hops, not three, and the lookahead has a whole block of slack. | the first honest turn decided |
| With a lookahead of 376 s, `worst-order` passed once with 46 s to spare, and on a slower machine ran the buffer dry for 91 s. `different-blocks`, which rigs two heights in a row, ran it dry for 25 s. | The lookahead has room for two of the worst heights. | see [the results](results/earlier.md) |
| A healthy height was open, for members without records, for 20 s in every 60. | A member notes the height only once the block has been spread. | about 5 s (calculated) |

Together these made the lookahead 572 s, where the paper design had 250 s and the first build 296 s. We aimed for five minutes, and chose robustness over that.

## Wrong guesses
- We blamed the long gaps on 4 cores on threads of low priority holding up Go's garbage collector. With all threads at the usual priority, the longest gap was 5.3 s against 4.9 s.
  A profile showed the real cause: slow votes set off repairs, which made the votes slower.
- We first sized small committees' blocks at three times the first wave. A calculation of how delays pile up, with a third of the members wasting all that they can, showed the buffer
  running dry once in 32 blocks at 4 members. A small committee meets its worst order all the time, so its block now outlasts its worst height.
  `internal/schedule` repeats the calculation as a test:

| members | a block lasts | lookahead | the worst height | chance of running dry, a block |
| --- | --- | --- | --- | --- |
| 7 | 24 s | 54 s | 24 s | 0 |
| 40 | 60 s | 184 s | 81 s | 2^-148 |
| 120 | 60 s | 572 s | 256 s | 2^-233 |
| 240 | 120 s | 1,000 s | 440 s, with 39 in a row | 2^-136 |

## What it does not cover
- An attacker who can knock out the first members of each new order, block after block, has more than f faults to spend.
- If 42 honest members lose their disks while one height is open, a colluder can show a voucher whose block nobody else holds. Deciding it halts the chain until the colluder gives the block up.
