# AT2: TypeScript called a healthy beacon stale on the word of one mirror

**State:** fixed. **Found by:** a tester. **Test:** `latest is not stale because a server's answer was only just recent enough`

**How it showed.** One mirror answered `latest` with the oldest round that still counted as current, and the good one was a second away. 20 calls of 45 threw a `StaleError`.

**The cause.** Such an answer is plausible, so the read gave up after 900 ms. By then the round no longer counted as current. [R6b](R6b-not-yet-in-typescript.md) had missed this case.

**The fix.** If an answer has aged like that, `latest` asks again, and this time hears every server before it says stale.

**The cost.** A call that meets the beginning of a halt asks twice.

The test fails without the fix. The tester's script passes on real processes.

A second tester played the same scene against the Go client, and none of 25 reads was called stale.
