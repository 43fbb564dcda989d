# WC2: A pool of readers that rest had reads failed in waves

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAPoolOfReadersThatRestFailsNoRead`

**How it showed.** 400 workers shared a Go client, and rested for up to 2 s between reads, at a mirror that passed six requests a second. In one pool of three, 181 reads failed at once (P35).
In a longer run, whose proxy also reset connections, 11 pools of 12 lost reads. Before [G7](G7-burst-of-reads.md)'s limit forgot old peaks, none did.

**Cause.** After [YD2](YD2-steady-line-counts-as-growing.md), a line grew if it passed its recent peak by one. A steady line does that now and then, and every read that had waited 30 s was then ended.

**Fix.** The line must also be longer than its level by twice the square root of its length. The level is the peak of the last 30 s that set no record, so slow growth adds up and is still found.
The new test lost 491 to 684 of 1,800 reads without this, and none with it in 15 runs.

| option that lost, by reasoning | why |
| --- | --- |
| A margin over the recent peak | A line that grows by less than that in 30 s has no bound. |
| End only as many reads as the line grows by | A long line stays long, so its reads wait for minutes. |

**Cost.** A line that does keep growing is bounded a little later.

**On real processes,** no pool of 28 lost a read. Before the fix, five of twelve did with rests of up to 20 s, and none of four with 2 s. What is left is [WB3](WB3-enlarged-pool-loses-reads.md).
