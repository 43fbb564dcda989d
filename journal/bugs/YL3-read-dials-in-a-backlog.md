# YL3: A read that was held back in a halt opened a connection in the backlog

**State:** fixed. **Found by:** CI. **Test:** `TestReadsAtTheEndOfAHaltWaitForTheStreams`

**How it showed.** That test failed in 10 runs of 647, and in none of 217 before the last change for [TG2](TG2-client-keeps-a-replaced-seal.md). No answer was wrong or late.

**Cause.** In a trace, a read went out a second into the backlog, as one does that was held back just as the halt ended. It waits for a stream's connection only if that request has at most three events left, and those of a backlog have more.
We did not find how TG2's change made that likelier.

**Fix.** It also waits while the feeds are catching up with its round, as a new read does. The test then passed 1,698 times of 1,698.

**Cost.** Such a read can wait up to 4 s for a connection. TypeScript does not manage its connections.
