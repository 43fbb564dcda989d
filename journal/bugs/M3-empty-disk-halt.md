# M3: With 39 members down, one empty disk stops the beacon

**State:** open. **Found by:** a tester. **Test:** `TestWithFDownAMemberThatNeverVotedReturnsFromAnEmptyDisk`, which is expected to fail

The promise check found it too, as R4.

**How it shows.** With 39 members down, one more is killed after the others have begun a height, and comes back with an empty disk. It never voted there.
All 81 are linked, and no block is agreed until another member returns or an operator resumes this one. The status says so. No value is at risk.

**The cause.** The poll asks only whether others have *noted* the height, and they have. So the member sits the height out, and the height cannot end without it.

**What is left to try.** A member could announce that it is about to vote at a height, and wait until q − 1 others have recorded that. A poll could then ask about its own announcement.
A tester's trial of this ended the halt. But a review found that it brings a new one, from which neither `status` nor `resume` offers a way out, and it costs two more trips at
each height and a new format of the record. It changes agreement, so it must be a change of its own, through the model and the simulation. It has not been built here.

Do not let a member without a record repeat what the others have voted. The tester tried that, and the member signed two prevotes for one turn.

**What was run.** The test, which waits ten minutes on a fake clock, failed as expected in 5 of 5 runs.
