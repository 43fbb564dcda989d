# V7: A quorum on old disks voted at a height that its own lineage showed to be sealed

**State:** fixed. **Found by:** a review. **Test:** `TestNobodyVotesAtAHeightThatItsLineageShowsToBeSealed`, `TestMembersStillFinishTheHeightOfAHandoverThatTheyKnow`

**How it showed.** In the first test, a quorum with old records knows of a handover at height 2, and decides height 1 anew. That takes more old disks than [the bound](M1-old-disk-fork.md) allows for, but each member held the proof that it was wrong.

**Cause.** Only `resume` compared a height with the lineage. An old record needs no resume.

**Fix.** A member casts no vote below the height of its newest handover, and stops if it learns of one in the midst of a vote. It still takes a decision or a block that it is shown.
At the handover's own height it must go on voting, since colluders can show a handover and keep the decision. [F4](F4-resume-ignores-the-lineage.md) is about that height.

**Cost.** Such a quorum halts until it is given the blocks.

**What was run.** The first test failed without the fix, in both of its cases. The simulation's runs are listed under [M6](M6-second-ballot.md).
A second tester killed real members around renewals, and emptied their data folders, and the rule halted nothing.
