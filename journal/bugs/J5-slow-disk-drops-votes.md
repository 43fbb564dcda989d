# J5: A member's own slow disk can make it drop an honest seat's votes

**State:** open. **Found by:** a review. **Test:** `TestOurOwnSlowDiskCostsAnHonestSeatNoVote`

**How it shows.** Only in the test, which plays the inbox with the limits of 120 members and syncs of 100 ms, and is expected to fail. After a halt, when heights come every 5 s, the seat that is first
with each value has its vote dropped within a few heights. That lasts up to a minute. No value is at risk, and it slows agreement only if that vote is needed.

**Cause.** Work is timed by the clock on the wall, and agreement saves a height's first value while it handles the message that brought it. So the sender pays for our sync.

**What is left to try.** Save the value after the message has been handled, or give the time of that write back to the account. Colluders gain nothing by that, since a height has one first value.
Either changes `internal/member/order`, and must go through the model and the simulation. No fix was tried.
