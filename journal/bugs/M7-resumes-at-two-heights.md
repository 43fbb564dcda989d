# M7: The test that loses every record halted after the advised resumes

**State:** not a bug. **Found by:** a tester. **Test:** `TestEveryRecordIsLost`

**How it showed.** In 1 run of 10, two of four members resumed at height 8, and agreement then stopped again at height 9. The third resume was refused for naming height 8, and the test gave up.

**The cause** was in the test. It kills the members one after another, and sometimes in the midst of a vote. The last two have then precommitted, and those votes stay in their engines' logs.
With them, two resumes are enough to end the height. At the next, two members have records and a poll needs three, so one more must resume there. The product was right to refuse the old height,
and every member's status asked for one resume at the new one. The test never looked again.

**The fix.** The test's operators follow the status, as the runbook now tells real ones to. A refusal is excused only if the member has moved on by exactly one height, and the resume there must then succeed.
The faults, the limits and the other checks are as they were.

**What was run.** 32 plain runs on 023d439 all passed. With the second member stopped just after its prevote, the old test failed in 5 of 10 runs, each time with the tester's message.
With the same timing the new test passed 10 of 10, and 5 of those took the second height.
