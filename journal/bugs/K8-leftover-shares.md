# K8: What a crash left of one block could pass for another block's shares and claims

**State:** fixed. **Found by:** a tester. **Test:** `TestWhatACrashLeftOfOneBlockIsNotTakenForAnothers`, `TestLeftoversOfTwoCrashesAreNotTakenForOtherBlocks`, `TestATipThatAResumeReplacedLeavesNothingBehind`, `TestContentsThatTheirHeaderContradictsAreHoles`, `TestContentsAreNotServedUntilTheirHeaderIsHeld`, `TestNothingReplacesContentsThatTheirHeaderHolds`

**How it showed.** The tester suspected it, and a test of the store then showed it. A member dies between a block's shares and its tip. The others lose that block, resume, and agree on another.
The member then keeps the first block's commitments, shares and claims for good, as those of the second.

**Cause.** Those records are stored by number, and their checksums do not say which block they are of. The store never replaced a sound one.

**A first fix** marked what a start found beyond the head, and erased it before the head passed it. That missed a stored tip and two crashes in a row, and every write that moves a head had to remember it
([BK1](BK1-cues-pass-leftovers.md)). It is gone.

**Fix.** Every read of such a record is held to its header, if the store has that. One that is contradicted is damage: it becomes a hole, and is fetched again. A new seal or tip has its block read at once, and the scrub
reads the rest, so what earlier releases kept is found too. A record without a header is kept, may be replaced, and is not served. Nothing is erased on a guess.

**Cost.** Each such read also reads the seal, and hashes the record a second time. While a seal is lost, its block's shares and claims get 503 too. A replaced block is logged as damage. No format has changed.

**What this does not undo.** A member that had stored the lost block's certificate holds proof of two certified blocks at one height, which is the risk that `resume` warns of.
By reading, it refuses the other block's seal, which does not fit the seal before it, until its operator empties its folders. It serves nothing of the one block as the other's.

**What was run.** The second to fifth tests were seen to fail without the fix, and the last guards the fix itself. The case was not played on real processes.

A second tester read every caller, the locks and the copying between a member's two stores, and found no way to have a foreign record served or a sound one replaced for good.

The new check also mends what the planted flaw `draws-unchecked-history` broke, so the simulation no longer found that flaw. It now takes both checks out.
