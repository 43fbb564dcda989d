# X1: Five tests of pipelining were overwritten

**State:** fixed. **Found by:** a tester. **Test:** `TestPipelinedRequestsWaitForABroadcast`, `TestStrangersWhoPipelineAndLeaveCostNobodyAnything`, `TestPipeliningGainsNothing`, `TestATurnIsNotTimedFromAnEarlierAnswer`, `TestAClientThatPipelinesAndDoesNotReadIsClosed`

**How it showed.** A reading of the tests that [W7](W7-old-look-ups.md) had changed found these five gone, with no reason given.

**Cause.** W7's new test was written to `turns_test.go`, which already existed.

**Fix.** The five are back as they were, and they pass. The new test is in `slow_queue_test.go`.
