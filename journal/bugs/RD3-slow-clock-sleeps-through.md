# RD3: With a slow clock, a TypeScript wait slept through its round

**State:** fixed. **Found by:** a tester. **Test:** `js/test/streams.test.js`

**How it showed.** With a clock that was 60 s slow, `wait` gave its round 40 s late, after a halt or beside one mirror that gave an old round as the latest (P42, P43).

**Cause.** The client checked its clock against the latest round once, and then slept until 20 s before its own. But an old round looks current to a slow clock.

**Fix.** No answer can prove that a round is far off, so the client no longer sleeps. It opens its streams for that round at once, as the Go client does. The page waits for a draw by the same call.
The commands wait by Go's `Wait`, and use the clock only for the text of their countdown (read, not run).

**Cost.** A wait for a distant round holds a stream at every mirror all the while. Until the round's block is sealed, each heartbeat also costs a request for that seal and one for the stream (read, not measured).
A visible page that counts down to a draw holds two streams, where it held one. Two tests had required that no stream opens before the last 20 s, and no longer do.

**What it left.** A hidden page holds no stream. It read the latest round every 20 s, so with a slow clock it could be that late after a halt, or later if its mirror lied.

**Runs.** The tests of the halt and of the liar fail on the old code. In the tester's script, every wait had its round within 0.1 s.

A second tester mixed distant, near and ended waits and a watch in one client, beside up to seven silent mirrors, and none was later than without the distant ones, but a hidden page was still late ([RE2](RE2-hidden-page-with-a-slow-clock.md)).
