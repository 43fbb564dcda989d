# N2: TypeScript called a registered draw pending, though a listed mirror had it

**State:** fixed. **Found by:** a tester. **Test:** `does not call a draw pending before every server has answered`

**How it showed.** One of two mirrors replayed its last "pending" answer, and the good one was 700 ms away. `find` said `pending` for 5 of 12 new clients.

**The cause.** After a plausible denial, a look-up gave the other servers 900 ms, and asked them only while its retries lasted.

**The fix.** A stamp that is not final is returned only when every server has answered or timed out.

**The cost.** With a silent mirror in the list, a look-up of a draw that really is pending takes 5 s.

The test fails on 023d439. The tester's script passes on real processes, and so does its control.

A second tester ran the script again, which passed, and found that such look-ups held up other reads: [AT4](AT4-denied-reads-hold-the-line.md).
