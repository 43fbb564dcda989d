# UP1: On full cores, a second stream was late

**State:** fixed. **Found by:** the promise check. **Tests:** `TestOneSlowWriteMakesNoOtherSecondLate`, `TestStuckWritesHoldUpNoWaiterAndNoRequest`

**How it showed.** At 120 members on one machine, one second stream had its round 324 ms after the first, where P49 allows 300 ms. The other 2,007 checks passed. An earlier run at that size had one of 309 ms.
It came in the step that pauses 39 members for 30 s. The members' cores were full then, and the mirrors' were not. No answer was wrong.

**Cause.** That of this case was not found. By reading, each of a few goroutines writes to a batch of a server's seconds in turn, until 200 ms after the firsts. So whatever holds one of them up for 100 ms can make the rest of its batch late.
The test shows that with one slow write. It does not show that this is what happened in the run.

**Fix.** A writer now takes one connection at a time, and another writer joins if all have stood still for 20 ms. The seconds also all begin at 120 ms, where they were spread
until 200, which leaves 180 ms of slack and not 100. A whole process that is kept from its cores for longer than that is still late.
