# RE1: In TypeScript, a burst of look-ups held up reads of rounds

**State:** fixed. **Found by:** a tester. **Test:** `js/test/registry.test.js`

**How it showed.** A program looked up 300 draws at a good mirror with a round trip of 0.2 s. Meanwhile `get`, `latest` and `wait` of a published round took from 3 to 9.5 s (P44). Before [RD1](RD1-look-ups-crowd-themselves-out.md) they took 2.5 s.

**Cause.** RD1 stopped a server's whole line while eight look-ups were under way there.

**Fix.** Only look-ups wait for those. Other reads pass them.

**Cost.** Each pick from a line now reads the whole line. A browser has four places at a server, and look-ups can still hold them all.

**Runs.** The test fails on the old code. In the tester's script, the same reads took at most 0.9 s in three runs.
The tests of reads beside 200 other calls now let those calls end, after the same assertion. With the fix, the look-ups that one left behind stalled the next test.

A review found the change to the tests' function `readsThePastAfter` as strict as before: it only waits for its leftover calls, after the same assertion.

A second tester made 300 look-ups in Node at a real mirror, alone and beside servers that were silent or hung on one kind of request, and with look-ups that took 1.5 s. No read of a round failed or took over 2.5 s.
