# L12: A client's last stream could hide rounds that its mirror had

**State:** fixed. **Found by:** a tester. **Test:** `TestTheLastStreamCannotHideARoundThatItsMirrorHas`, `TestTheOnlyMirrorsStreamCannotHideARound`, and "the last stream cannot hide a round that its mirror has" and "the only mirror's stream cannot hide a round" in `js/test/streams.test.js`

**How it showed.** `TestWatchHasNoGaps` failed 2 runs of 197, with round 48 over 3 s late. In the new tests a round was 8 s late in Go, and 50 s late in TypeScript, whose test has blocks of the real length.

**The cause.** The client had one stream left, and its request was stuck at a mirror that was well again. A search dials only mirrors that have no stream.
The last stream is never given up on suspicion, since no new handshake may succeed. So nothing asked that mirror again until the request ran out.

**The fix,** in both clients. If the last stream sends a heartbeat for a round that is due, the client reads that round. If the read gives it and the stream still lacks it 250 ms later, the stream is given up.
The machine in `internal/follow` has not changed, so `lab/storm` does not simulate this read.

**What it costs.** While the beacon is late, a client that has lost all its streams but one makes a read every 2.5 s, and may need a connection for it.

**A list of one mirror** was at first left out, since its whole crowd would dial that mirror at every late round. Such a client now makes the read 1.5 s after the heartbeat, which is 4 s after its last round.
So only a round that is 2 s late costs each such client a handshake. [R14](R14-liar-covers-for-last-stream.md) mended the read in Go.

**What was run.** The new tests failed without the fix, and pass with it.
