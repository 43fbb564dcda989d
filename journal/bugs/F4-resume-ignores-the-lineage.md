# F4: A resume was allowed at a height that a handover proved certified

**State:** fixed. **Found by:** a tester. **Test:** `TestTheChainGoesOnPastAHandoverWhoseBlockIsLost`, `TestAHandoverForbidsAResumeAtItsHeightOrBelow`, `TestOnlyMembersThatGaveABlockUpMakeAnotherUnderItsHandover`

**Closed.** With [notices](../final-handovers.md), operators can run `resume --give-up`, and the new block names the same committee. The argument below still holds: members cannot tell whether the next block was certified. So that is now the operators' word, as in every resume. What follows is the story until then.

**How it showed.** Every machine was lost, and restored from a mirror that had been cut off. A newcomer told the members of a handover at height 8. `status` still asked for resumes at height 5,
and a public round got a second value. In another case the block that held a handover was lost, and the members were resumed at its height. They certified a block without the handover, and then ended at every start.

**Cause.** A handover bears the certificate of its block, but `resume`, `status` and `restore` went by blocks alone.

**Fix.** `resume` refuses if the lineage of the member, or of any server that it asks, has a handover at that height or later. `--ignore-claims` does not change that, since a handover proves itself.
`status` then advises a restore, and names the block. `restore` does not call a folder complete that lacks the block of its newest handover.

**What is left.** If that block is lost everywhere, the chain ends. The members stay up, and serve the past. Colluders that show a handover and keep its block can bring that about too, if too many signing records are lost at that height.
A second tester judged that this breaks P24 and P70, since `status` then names no way on. P17 holds, because the lineage and the block are both kept beside the keys.
`TestTheChainGoesOnPastAHandoverWhoseBlockIsLost` shows that, and is expected to fail. Members once voted at such a height though they knew the handover, as a quorum on [old disks](M1-old-disk-fork.md) does without any resume.
They now make and vouch for no block there ([X7](X7-lost-handover-returns.md)).

**What was tried.** Makers put the handover's own changes into a new block at its height, and members certified any block that named the same committee. That is a few lines, since a committee's hash does not depend on the block.
The test then passed, and the chain went on. But the members served round 12 with the value `3646cb51…`, where the certified block had `f1b3bd22…`. So it was not kept.

**Why no fix is safe.** The lost block's values follow from shares that no honest server has, and rounds may not be skipped. So any way on gives its rounds other values, which is harmless only if they were never opened.
They can have been opened once the next block was certified. Take a history in which it was, the rounds were read, and all that knew of it was then lost or is with the colluders. Take another in which it was not.
Only signing records could tell the two apart, by showing that no quorum signed at the next height, and this case begins with their loss. So the members hold the same in both, and a rule that goes on in the second gives two values in the first.
An ordinary resume runs that risk for a block that may exist. Here the block is known to exist.

**Runs.** The first three tests fail without the fix. In the script for two values, all three resumes are now refused, and the round gets no second value.
In the script for the lost block they are refused too, and no member ends. That script still reports a failure, because it waits for the chain to go on.
Its control goes on. So does its case in which the members keep the block, once they are resumed at the next height, as `status` says.
