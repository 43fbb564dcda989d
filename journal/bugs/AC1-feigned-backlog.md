# AC1: Mirrors that feigned the end of a halt made a read take 6.5 s

**State:** fixed. **Found by:** a tester. **Test:** `TestAFeignedBacklogHidesNoMirrorThatHasNoStream`

**How it showed.** Five mirrors gave old rounds on their streams, a little faster than one in a period, and answered no read. The sixth answered reads, and refused streams.
A waiting Go client's `Get` of a published round took 6.6 s, where it had taken 2.6 s (P36).

**The cause.** By the fix of [R12](R12-crowd-collapses.md), a read waits up to 4 s for streams that are bringing overdue rounds. Only then did the 2.5 s begin after which it asks every mirror.

**The fix.** A read that has waited over 2 s for them in vain goes at once to every mirror that has no stream that works. A good mirror that has one would have given the round.

**The cost.** Such a read still takes just over 4 s, and may dial mirrors that are dead. The effect on R12's crowd was not measured.

**Run.** The test fails without the fix. On real processes, three clients of three showed the bug, and none while the liars did not lag. With the fix, all three took 4.1 s.

Beside five mirrors of another tester's that feigned a backlog, no read took over 2.6 s. They probably never reached the fix's own branch.
