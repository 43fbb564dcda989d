# YD2: A long line of reads that did not grow had reads failed

**State:** fixed. **Found by:** a tester. **Test:** `TestAFixedPoolOfReadersFailsNoRead`

**How it showed** (one run). 250 workers shared a Go client, at a mirror that passed six requests a second. From the second minute, 110 of 470 reads a minute failed (P35).

**Cause.** Since [G7](G7-burst-of-reads.md)'s limit forgets old peaks, a line that only reached its greatest remembered length counted as growing. A fixed pool does so at every read.

**Fix.** It must go beyond that length. The new test lost 148 of 600 reads without that, and the tester's script now loses none (one run). Workers that rest still lost reads, which was [WC2](WC2-steady-line-wobbles.md).

**Cost.** None.
