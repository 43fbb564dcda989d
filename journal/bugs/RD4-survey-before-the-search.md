# RD4: Beside silent mirrors, a new TypeScript client had its first round after 5.5 s

**State:** fixed. **Found by:** a tester. **Test:** `js/test/streams.test.js`

**How it showed.** Seven mirrors of eight were silent. A new client that waited for the next round had it over 5 s after the good mirror in 9 tries of 30 (P42).

**Cause.** The client first compared the lineages, for which silent mirrors get 0.8 s. Only then did it dial, and begin the 4.6 s after which it searches all mirrors.

**Fix.** It dials during the comparison. A stream still fetches no seal, and a caller gets no round, until the comparison is over.

**Cost.** The first stream shares the comparison's request for the lineage, so one test counts a request fewer. A stream that waited for the comparison counts as that much further away, and gets up to 0.8 s more before it is called silent (read, not measured).
The margin is small: a handshake and a seal must fit into the last 0.3 s.

**Runs.** The test fails on the old code. In the tester's script, on loopback, the worst of 30 was 4.67 s.

A second tester set a thief of retired keys against 72 idle clients, whose honest mirror had a round trip of up to 0.6 s, and every one gave the true round.
