# J5: A member's own slow disk could make it drop an honest seat's votes

**State:** fixed. **Found by:** a review. **Test:** `TestOurOwnSlowDiskCostsAnHonestSeatNoVote`, `TestNoSenderPaysForTheWriteOfAValueOrADecision`

**How it showed.** Only in the test, which plays the inbox with the limits of 120 members and syncs of 100 ms. After a halt, when heights come every 5 s, the seat that was first
with each value had its vote dropped within a few heights, for up to a minute.

**Cause.** Work is timed by the clock on the wall, and agreement saves a height's first value while it handles the message that brought it. So the sender paid for our sync. It paid in the same way for a decision.

**Fix.** Those writes go through `inbox.Inbox.Excuse`, which leaves their time out of the charge. They happen when they did before, so no rule of agreement has changed.

**Cost.** None that colluders can use: a height has one first value and one decision, and any other value must be named by a turn's proposal or by a quorum.

**What was run.** The test failed before the fix, and passes now that its stand-in for the write is excused as the real ones are. No test gives the whole of agreement a slow disk and real accounts together.
A second tester saw that the first test also passes if agreement excuses nothing, and added the second, which fails for either write that is not excused.
