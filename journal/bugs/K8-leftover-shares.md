# K8: What a crash left of one block could pass for another block's shares and claims

**State:** fixed in part. **Found by:** a tester. **Test:** `TestWhatACrashLeftOfOneBlockIsNotTakenForAnothers`, `TestLeftoversInOneCopyGiveWayToTheOthersBlock`, `TestHistoryThatHasLostItsHeadIsNotErased`, `TestLeftoversOfTwoCrashesAreNotTakenForOtherBlocks`, `TestATipThatAResumeReplacedLeavesNothingBehind`

**How it showed.** The tester suspected it, and a test of the store then showed it. A member dies between a block's shares and its tip. The others lose that block, resume, and agree on another.
The member then keeps the first block's commitments, shares and claims for good, as those of the second.

**Cause.** The store never replaces a sound record, and took those beyond its head to be as final as the others.

**Fix.** A start marks them as leftovers. A leftover that is stored again is compared, and replaced if it differs. Any other is erased before the head passes it, and is then fetched like any hole.
Of a run of blocks beyond the head only the first is marked, since such a run is history whose seals were lost.

**Cost.** After such a crash, one block may be fetched again. A store that has lost its newest seals, rounds and tip together also erases the first
sound block of each run beyond its head, and needs another server to give that back.

**What is left.** This does not undo a handover or a tip that was stored. Those hold the first block's certificate, so the resume has then made two certified blocks, which is the risk that it warns of.
Nor does it cover a second crash at the same step of the next height, with the later of the two blocks being replaced. The last two tests show that case and the tip's, and are expected to fail.
The cure is to check such records against the new block's headers. The store does no cryptography, and erasing them unchecked could destroy history.

**What was run.** The first two tests were seen to fail without the fix, and the third guards the fix itself. The simulation's usual schedules passed. The case was not played on real processes.
A second tester lowered the heads of real members and a mirror, on folders that the last release had written, and every audit passed afterwards. By reading, that tester found [BK1](BK1-cues-pass-leftovers.md).
