# R14: One prompt liar kept a Go client from finding that its last stream was stuck

**State:** fixed. **Found by:** a review. **Test:** `TestALiarCannotCoverForTheLastStream`

**How it showed.** In the case of [L12](L12-last-stream-stuck.md), the good mirror took 300 ms over a read, and another called every round overdue at once. Round 5 came 8 s late.

**The cause.** The check was an ordinary read. After 250 ms it also went to the liar, whose refusal ended it, since a late round is left to the streams.

**The fix.** The check asks only the stream's own mirror, as the TypeScript client does. It costs nothing.

**Run.** The test fails without the fix, and passes with it.
