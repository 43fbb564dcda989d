# M4: Colluders kept a member from ever replacing its record

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberThatColludersShunReplacesItsRecord`, `TestAShunnedMemberThatIsSlowToDealReplacesItsRecordAsSoon`, `TestOnlyADealingOrATokenOfThisProcessMakesTheNextHeightFresh`, `TestATokenCountsOnlyOnTheRollThatWasDecided`, `TestAFreshHeightBringsALostRecordBackWithNoAnswers`

**How it showed.** Two of seven members went on voting, but had no link to a member with an empty disk. After 30 blocks it still had no record.

**The cause.** The poll was the only way back, and the colluders held the answers that were missing.

**The first fix.** Nobody can foresee a dealing. So if a certified block holds one that this process made, no later height began before the process did, and the member can vote from the next with no poll.
But a maker takes the first q dealings. A member that always dealt later than those returned only with a block of its own, which is about two hours at 120 members.

**The rest.** Nobody can foresee a token either, and a maker with time to spare waits for every member's before it writes its roll. So the next height is also fresh if the *decided* value has a roll that lists this process's token.
That value was made after the process started, a height has only one decided value, and honest members sign a certificate only after the decision. Any other value shows nothing, since colluders can have an old block vouched for again.
Faster colluders cannot crowd a token out, as they can a dealing. Only a member that misses the maker's wait too, or a chain whose every height is late, still depends on a dealing.

**What it cost.** A member looks for its commitment in each block that it saves, and keeps the hashes of eight rolls for each maker.

**What was run.** In the tester's case the record was back within 2 blocks after the first fix, and on 023d439 it was not back after 30.
The test of the slow dealer failed before the second fix, and passes 100 of 100 schedules with it. Taking that fix out is a planted flaw, which is found at seed 14. In the tester's case, run again, the record was back within 2 blocks.
A second tester went through the argument for the token, against retired committees and blocks that are vouched for again, found no gap, and put the slow dealer's test back to all 100 seeds, since the first 13 pass without the fix.
