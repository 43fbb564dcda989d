# PR7: `audit` gave up at a rate limit

**State:** fixed. **Found by:** a tester. **Test:** `TestALongJobWaitsForARateLimit`, `TestTheLastHearingOfAJobWaitsForARateLimit`

**How it showed.** Behind a gateway that sent `Retry-After: 10`, an audit ended with status 2 after 4 s.

**Cause.** It tried five times, a second apart, and ignored the header.

**Fix.** `audit` and `export` wait as they are asked, for up to 15 minutes at each step. [The journal](../fair-to-the-last-piece.md#long-jobs-wait-for-a-rate-limit) has the options.
