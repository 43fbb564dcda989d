# F4: A resume was allowed at a height that a handover proved certified

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAHandoverForbidsAResumeAtItsHeightOrBelow`, `TestNobodyIsToldToResumeAtAHeightThatAHandoverProves`, `TestARestoreNamesTheBlockOfAHandoverThatNoServerGives`, `TestTheChainGoesOnPastAHandoverWhoseBlockIsLost`

**How it showed.** Every machine was lost, and restored from a mirror that had been cut off. A newcomer told the members of a handover at height 8. `status` still asked for resumes at height 5,
and a public round got a second value. In another case the block that held a handover was lost, and the members were resumed at its height. They certified a block without the handover, and then ended at every start.

**Cause.** A handover bears the certificate of its block, but `resume`, `status` and `restore` went by blocks alone.

**Fix.** `resume` refuses if the lineage of the member, or of any server that it asks, has a handover at that height or later. `--ignore-claims` does not change that, since a handover proves itself.
`status` then advises a restore, and names the block. `restore` does not call a folder complete that lacks the block of its newest handover.

**What is left.** If that block is lost everywhere, the chain ends. The members stay up, and serve the past. Colluders that show a handover and keep its block can bring that about too, if too many signing records are lost at that height.
A second tester judged that this breaks P24 and P70, since `status` then names no way on. P17 holds, because the lineage and the block are both kept beside the keys.
The chain might be carried on by a new block with the same changes, but that needs a new rule of agreement, and was not tried. The last test, which is expected to fail, shows why `resume` must refuse until then:
members that vote at that height agree on a block without the handover, and end. It also shows that only the command makes this check. A quorum on [old disks](M1-old-disk-fork.md) needs no resume, and votes though it knows the handover.

**Runs.** The first three tests fail without the fix. In the script for two values, all three resumes are now refused, and the round gets no second value.
In the script for the lost block they are refused too, and no member ends. That script still reports a failure, because it waits for the chain to go on.
Its control goes on. So does its case in which the members keep the block, once they are resumed at the next height, as `status` says.
