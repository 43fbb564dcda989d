# LR4: A long backlog was undercounted, and could lose the line that named its cause

**State:** fixed before any release. **Found by:** a tester, by reading. **Test:** `TestEveryRoundOfALongBacklogCountsAsLate`, `TestAQuickBacklogLeavesTheLineOfItsFirstRound`

**How it showed.** Of 1,800 late rounds that came at once, 512 were counted. A faulty member's shares of later rounds could bring that down to 384.

**Cause.** Notes are judged 5 s after their round was served. By then, newer rounds had taken their places, beginning with the first, which alone says who was last.

**Fix.** The oldest note that loses its place is kept until the next beat. Late rounds without notes are counted with the next that has them. The histograms still leave them out.
