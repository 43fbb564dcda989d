# LB3: Among 300 members, the worst case is 3 GiB

**State:** open. **Found by:** a calculation. **Test:** `TestTheWorstAmong300MembersFitsAGibibyte`

**How it shows.** It has not shown in a run: the peak among 300 real members under attack was 192 MiB. The test works out [the sum](../../docs/SECURITY.md#the-sum) from the code's own limits, for 99 colluders.
Each has renewed its keys until it has ten links.

| what | MiB |
| --- | --- |
| answers that wait to be sent | 822 |
| reading what colluders send | 444 |
| the kernel's buffers | 325 |
| acting on what they send | 209 |
| links | 174 |
| their blocks and pieces | 127 |
| strangers, readers and claims | 135 |
| **together** | **2,236** |

The member's own work, the lineage and the garbage come on top, so the guide asks for 3 GiB. The row on reading is too high, since it ignores the room that links share for unfinished messages.

**Cause.** We had blamed the answers. But without any of them the sum is still 1,414 MiB. Nearly every row grows with the colluders, and 120 members already need 1,023 of the 1,024 MiB.

**Why the answers have no common room.** If a full room refuses questions, colluders who ask and never read keep a returning member from the past. If it drops the oldest answer, they do so by asking often.
Either would trade memory, which an operator can buy, for a stall.

**What is left to try.** Allow a seat fewer links, and read an answer from the disk only as it leaves.
