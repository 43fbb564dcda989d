# T8: Reads queued without bound in TypeScript

**State:** fixed. **Found by:** a tester. **Test:** `reads do not pile up at servers that take 350 ms over each`, `reads do not pile up at servers that take 2000 ms over each`

**How it showed.** At 7.5 reads a second, with honest mirrors 350 ms away, a read took 12.5 s after half a minute. With one mirror paused and ten draws awaited, a read took 42 s.

**The cause.** Two places served all reads, and waits for draws held those places at a silent mirror.

**The fix.** While reads wait over 2 s for their turn, the places double, up to 64. That is enough for a client's share of the load even if every read takes 5 s.
Waits for draws no longer use these places: see [T6](T6-one-mirror-voids-a-draw.md).

The promise check saw this too, and what it still sees is in [R10](R10-slow-reads-in-typescript.md).

**The cost.** A client that is behind can hold 64 connections to a mirror.

Both tests fail on 023d439. The tester's case passes over real sockets, and so does its control.

A second tester filled the places with reads that wait for a silent mirror, and found [AT4](AT4-denied-reads-hold-the-line.md).

The rules for reads have since been replaced, as [R10](R10-slow-reads-in-typescript.md) describes. The tests named here still hold.
