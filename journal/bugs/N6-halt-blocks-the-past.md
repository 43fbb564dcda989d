# N6: In a halt, calls of `latest` held up reads of the past in TypeScript

**State:** fixed. **Found by:** a tester. **Test:** `in a halt, calls of latest that wait for a silent server do not hold up reads of the past`

**How it showed.** With the beacon halted and one mirror of three paused, a client called `latest` 7.5 times a second. Its reads of round 1 took up to 8.2 s.

**The cause.** Each `latest` holds a place for 5 s while it waits for the silent mirror. The first fix for [T8](T8-reads-queue.md) added places only when a read ended, and only up to 16.

**The fix.** Places are also added when a read arrives, up to 64. In the tester's script the slowest read then took 2.1 s.

A second tester made a few such calls and then no more, and found [AT4](AT4-denied-reads-hold-the-line.md).

The rules for reads have since been replaced, as [R10](R10-slow-reads-in-typescript.md) describes. The tests named here still hold.
