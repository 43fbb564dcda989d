# T7: Look-ups spent the retries that reads needed

**State:** fixed. **Found by:** a tester. **Test:** `a read gets past three liars of eight, though the retries have just been used up`, `a read gets past one dead server of eight, though the retries have just been used up`

**How it showed.** After ten look-ups of a pending draw, one dead mirror of eight failed a read, and three liars hid round 1 for good behind `not-yet`.

**The cause.** Every server that a read asked after its first was paid from one budget. When that ran out, the read ended with whatever the last server had said.

**The fix.** A denial sends the read to all other servers, outside the budget, as in [R6b](R6b-not-yet-in-typescript.md). After a plain failure, the machine that both
clients share lets a read go on to a server that has not failed lately, which is the fix for G2.

Both tests fail on 023d439. The tester's case passes over real sockets, and so does its control.

A second tester read the paths that spend retries, and found only [AT5](AT5-fresh-round-refused.md).

The rules for reads have since been replaced, as [R10](R10-slow-reads-in-typescript.md) describes. The tests named here still hold.
