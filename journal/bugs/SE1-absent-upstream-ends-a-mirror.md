# SE1: One upstream that was down can end a mirror that is up to date

**State:** fixed. **Found by:** a tester. **Test:** `TestAnUpstreamThatWasDownCannotEndAMirrorThatIsUpToDate`, `TestNoOneUpstreamEndsASoundMirrorBesideFourHonestOnes`

**Closed** by [one hearing](../one-hearing.md). Only over half of its upstreams, or [a pin that no majority opposes](../pins-and-lists.md), can end a mirror. In the second world below, it ends once those are heard, and only raises an alarm before. What follows is the earlier history.

**How it showed.** A real mirror was on time, with blocks in hand and a prompt honest upstream. Its other upstream was down for a block, and then showed a certified handover whose block the true chain had replaced
([AQ5](AQ5-replaced-handover-fools.md)). The mirror ended within a second, and again at its next start, in two runs of two. The program from before the fix of [FO2](FO2-frozen-clock-holds-no-hearing.md) went on both times.
No resume was played: copies of five members certified that handover.

By reading, a thief of retired keys can do the same, if it gives no lineage from before their committee's handover until it has them. So can an honest member that returns with a lost block's handover ([X7](X7-lost-handover-returns.md)).
Every mirror that lists that upstream ends at once, until its operator leaves the upstream out.

**Cause.** An upstream that misses a hearing keeps its say, and ends the mirror if it then contradicts it (`mirror.absentees`). Since FO2 a hearing comes before every block, and not only when the blocks have run out.

**Why it is open.** The mirror sees just what one would that woke with its clock unmoved, and took a thief's blocks while its honest upstream was slow. That one must end.
With no absentee noted in those hearings, the test passes, but such a mirror would serve forged rounds for good, which is worse than ending.

**Why no fix is possible.** Take two worlds. In one, the prompt upstream is honest, and the absentee shows a handover that is forged or replaced. In the other, the mirror was frozen, the prompt upstream has the retired keys,
and the absentee is honest and shows the true handover. The keys make the same signatures in both, and the frozen clock shows the same times, so the mirror receives the same bytes. If it goes on in the first world, it serves forged rounds in the second.

- A rule that ends the mirror only once its clock has stepped is, until that step, the attempt above. So it serves forged rounds that an honest upstream has contradicted, and for good if the clock is never set right.
- A rule that also asks the absentee for a block of the new committee would shut out a replaced handover, but no forged one. And the second world's absentee may itself have stopped just after the handover.

Neither was built, since each brings back a forged round.
