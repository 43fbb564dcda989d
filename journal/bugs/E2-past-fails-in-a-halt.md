# E2: Reads of the past failed at one dead mirror in a halt

**State:** fixed. **Found by:** a tester. **Test:** `TestADeadServerFailsNoReadOfThePastInAHalt`

**How it showed.** In a halt in which mirrors answered 503 for `latest`, a Go client that also polled that failed 44 of 150 reads of an old round, having asked only the one dead mirror of three.

**Cause.** The refusals of `latest` had spent the budget for retries, and made every mirror count as failed.

**Fix.** At first a read went on, outside that budget, if no mirror had begun to answer it. A second tester put the dead mirror behind nginx, and reads failed again. The rule that holds now is in [Y3](Y3-past-fails-behind-a-proxy.md).
The TypeScript client had the same flaw, and now retries every failed read ([R10](R10-slow-reads-in-typescript.md)).

**Cost.** That of Y3.

**Run.** The test fails on cf67b38. With the tester's script and three mirrors, none of the Go client's 150 reads failed.
