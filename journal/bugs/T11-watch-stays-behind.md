# T11: A TypeScript watch that had fallen behind stayed behind

**State:** fixed in part. **Found by:** a tester. **Test:** `a watch whose caller was busy for 6 s catches up, though two servers are slow to read`, and, expected to fail, `a watch whose caller was busy for 100 s catches up, though two servers are slow to read`

**How it showed.** After its caller had been busy for 6 s, a watch fell 22 s behind within a minute, because two mirrors of ten made each read take 3 s.

**The cause.** A watch that had lost its streams read its way back, one round at a time, and those reads were slower than the beacon.

**The fix.** A watch that is under 32 rounds behind opens the streams again. The first test fails on 023d439. The tester's case passes over real sockets, and so does its control.

**What is left.** A watch that is further behind still reads, and the same two mirrors keep it behind. Its rounds are right and in order.
The streams cannot replay a distant past, since a client has only one pair of them, which callers who wait for the present need. The cure is that reads leave slow mirrors, or that a client follows every mirror, as for G8.

A second tester read the change for a skipped or repeated round, and found none.
