# LB1: A member asks for a large block so often that no copy arrives

**State:** fixed above 120 members. **Found by:** a run of 1,000 members. **Test:** `TestALargeBlockArrivesThoughManyAnswerAtOnce`

**How it showed.** With 333 of 1,000 members attacking, a decided block was not certified in the run's last 220 s. A certificate then needs every honest member to hold the block.

**Cause.** A member that lacks the block asks eight more members every five hops, however many answers are on their way. Those share its downlink, so each new one slows the others.
When the room for unfinished messages is full, the mesh closes the links that were asked first, whose copies are nearest their end.
The test shows this with the real search and real links. It fits the run, in which about 600 links a second were redialled, but nothing proves that the run had no other cause.

**Which sizes, before the fix.** These are the times to the first whole copy, from one run each of the test's set-up: a fake clock, a downlink of 100 Mbit/s, and silence from the first seven that are asked. "None" means none in a minute.

| members | block | sources at 100 Mbit/s | slow sources |
| --- | --- | --- | --- |
| 120 | 0.3 MB | 3 s | 10 s at 1 Mbit/s, with 39 silent |
| 300 | 1.3 MB | 5 s | 17 s at 1 Mbit/s |
| 400 | 2.1 MB | 6 s | 50 s at 1 Mbit/s |
| 500 | 3.1 MB | 9 s | none at 1 Mbit/s |
| 600 | 4.4 MB | 13 s | none at 4 Mbit/s |
| 700 | 5.9 MB | 21 s | |
| 800 | 7.6 MB | none, but 39 s if the room never fills | |
| 1,000 | 11 MB | none, even in 220 s | none at 4 Mbit/s, with nobody silent |

At the default period, a block fits its link's own room up to about 240 members, so no link is closed. At 300, by calculation, sources would have to be slower than about 0.5 Mbit/s.
What counts is the block's size, and a short period also makes large blocks. At 120 members, the block of a period of 100 ms took 35 s, and that of 10 ms took 100 s.

**The fix.** Above 120 members, the search waits for as long as the unanswered questions' blocks need on the downlink, up to a quarter of a wave (`schedule.Schedule.Fetching`).
Every case marked "none" then ends: in 39 s at 500 members, 19 s at 600, 16 s at 800, and 23 s and 30 s at 1,000. The times at 300 stay as they were. It has not run on real members.

**What is left.** A flood still [holds the block up](LB2-flood-holds-up-a-large-block.md). A block that very few members hold is found more slowly: asking all of 1,000 takes about 46 minutes, and took four.
The lookahead still allows only 20 hops for a fetch. Short periods at 120 members or fewer are as slow as before.
