# LB2: A flood holds up the fetch of a large block

**State:** open. **Found by:** a review of the fix of [LB1](LB1-large-block-never-arrives.md). **Test:** `TestABlockOf1000MembersArrivesThroughAFlood`

**How it shows.** A faulty maker leaves one honest member without its block, and the colluders withhold their signatures. That member must then fetch the block before anybody can certify it.
Meanwhile all the colluders send it large messages.

**Cause.** The links that have something to read share the downlink equally, whether they were asked or not. A seat may save up three blocks' worth, which among 1,000 members lasts about 25 minutes.
So an answer gets a 334th of the link, and needs 390 s (calculated). Long before that, newer answers push it out of the room for unfinished messages.

These are the times to the first whole copy, from one run each of the test's set-up: the real search and real links of 100 Mbit/s, on a fake clock. Everybody who is asked answers.

| members | each colluder sends, in KB/s | first copy | members asked |
| --- | --- | --- | --- |
| 300 | 200 | 17 s | 47 |
| 500 | 100 | 69 s | 103 |
| 700 | 100 | none in 240 s | 191 |
| 1,000 | 50 | none in 340 s, which is all that a block covers | 127 |
| 1,000 | 17, as in `all-and-pieces` | 5 s | 3 |

At 300 the lookahead allows 4.7 s for a fetch, so the other 12 s come out of its slack of 80 s. `TestABlockOf300MembersArrivesThroughAFlood` holds that case.

**What is left to try.** Neither change below is built. Each alters how every committee shares its links, and one without the other is no cure.

- Read the links that were asked last ahead of the others.
- The colluders can do the same at the sources, by all asking each for the block, since answers share the uplink equally too. We have not tested that.
  A source could finish one answer at a time, in a random order. A member that has asked k sources would then wait about 390/k s.

Until then, `genesis` and the review of a motion warn above 300 members.
