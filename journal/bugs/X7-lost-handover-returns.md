# X7: A member that returned with a lost block's handover ended the others for good

**State:** fixed. **Found by:** a tester. **Test:** `TestAHandoverThatTheStoredBlocksContradictIsRefused`, `TestSealsContradictAHandoverThoughTheTipIsLost`, `TestSealsContradictNoHandoverOfTheirOwn`, `TestNoBlockIsVouchedForAtAHeightThatAHandoverProves`, `TestNoOtherBlockIsCertifiedOnceAHandoverOfItsHeightIsKnown`

**How it showed.** One of four members stored a block's handover, and all lost the block. It was away while the others resumed and agreed on another block at that height. When it returned, one of them took its handover,
and then ended at every start, so the beacon halted. If the others restarted just then, all three ended like that, and their mirror took the handover too.

**Cause.** A chain refuses a handover that contradicts an epoch whose certificate this process has checked. But a member need not check what it has agreed on itself, and a start checks nothing that is stored.

**Fix.** The store refuses a new handover at or below the height of its tip, as a conflict. A tip is shown only once its lineage is held, so that handover is of another history.

A review found two gaps in that. A store without its tip's file took the handover though its seals contradicted it, so the newest seal now counts too.
And a member that returned after the resumes, but before the height was decided again, had its handover taken. The others then certified a block without it, and ended at every start.
So a member now makes and vouches for no block at a height that a known handover proves certified, and certifies none but the handover's own at its height.
The members then stay up, and wait for that block, as in [F4](F4-resume-ignores-the-lineage.md).

**Cost.** A mirror whose blocks have run out ends with that error if an upstream shows it such a handover at its start, as for any conflict there ([J9](J9-empty-mirror-first-lineage.md)).

**What this does not undo.** Two blocks were certified at one height, which is the risk that `resume` warns of. The member that returned takes no part while it holds the handover.
By reading, a server on an empty folder that hears it first takes it too, as in J9.

**What was run.** The tests were seen to fail without their fixes, but for the third, which guards against refusing too much. On real processes, the beacon halted with and without the restart, once each. With the fix it went on in both, and nobody else took the handover.
A member's return just after the resumes was played once each way. Before the fix all four members ended again and again, and with it none did. They waited at that height.

A second tester read it for a height that the new rules could stop while its block is held, and found none.

A second tester read the rule for vouching, and killed real members around renewals with their data folders emptied, and found no new halt.
