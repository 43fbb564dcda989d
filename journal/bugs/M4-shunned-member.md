# M4: Colluders kept a member from ever replacing its record

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMemberThatColludersShunReplacesItsRecord`, `TestOnlyABlockWithADealingOfThisProcessMakesTheNextHeightFresh`, `TestAFreshHeightBringsALostRecordBackWithNoAnswers`, and `TestAShunnedMemberThatIsSlowToDealReplacesItsRecordAsSoon`, which is expected to fail

**How it showed.** Two of seven members went on voting, but had no link to a member with an empty disk. After 30 blocks it still had no record.

**The cause.** The poll was the only way back, and the colluders held the answers that were missing.

**The fix.** Nobody can foresee a dealing. So if a certified block holds one that this process made, no later height began before the process did, and the member can vote from the next with no poll.
Both of its dealings count: the one that it gives to makers, and the one in a block of its own.

**What is left.** A maker takes the first q dealings. A member that always deals later than those returns only with a block of its own, which is one in n: about two hours at 120 members.
It does return, but the test that demands this within 12 blocks fails.

**What it cost.** A member looks for its commitment in each block that it saves.

**What was run.** In the tester's case the record was back within 2 blocks, and on 023d439 it was not back after 30.
The simulation's test failed in 5 of 5 schedules on 023d439, and passed 40 of 40 with the fix.
