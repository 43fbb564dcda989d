# T11: A TypeScript watch that had fallen behind stayed behind

**State:** fixed. **Found by:** a tester. **Test:** `a watch whose caller was busy for 6 s catches up, though two servers are slow to read`, `a watch whose caller was busy for 100 s catches up, though two servers are slow to read`

**How it showed.** After its caller had been busy for 6 s, a watch fell 22 s behind within a minute, because two mirrors of ten made each read take 3 s.

**The cause.** A watch that had lost its streams read its way back. Two slow mirrors could keep all reads to themselves, and make them slower than the beacon.

**A first fix** had a watch that is under 32 rounds behind open the streams again. That stays. One that was further behind still read, and stayed behind. The streams cannot replay a distant past,
since callers who wait for the present share them.

**The fix.** A read goes to every server after 2 s, and the next goes to the one that won, as [R10](R10-slow-reads-in-typescript.md) describes. A watch makes two reads at once, so bad servers can at worst hold it
to about a round a second. That is twice the pace of a beacon with a period of 2 s.

**Run.** The first test fails on 023d439, and the second on cf67b38. The tester's case passes over real sockets, and so does its control. With a caller that was busy for 100 s instead,
the watch was 69 ms behind 70 s later. On cf67b38 it was 109 s behind.
