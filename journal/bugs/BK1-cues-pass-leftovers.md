# BK1: The cues carried the second copy's head past what a crash had left

**State:** fixed. **Found by:** a tester. **Test:** `TestCuesDoNotCarryTheSecondCopyPastItsLeftovers`

**How it showed.** The tester suspected it of the fixes for [K6](K6-lost-cue.md) and [K8](K8-leftover-shares.md), which were never released, and the test then showed it. A member dies between a block's shares and its tip,
and a resume replaces that block. Its data folder is then restored past that height, but without the new block's shares. The old block's were copied from beside the keys into the hole.

**Cause.** Leftovers were erased before any write that moved a head past them. Keeping the cues is such a write, and did not erase them.

**Fix.** At first it erased them too. Since [K8](K8-leftover-shares.md) was fixed for good, nothing is erased: a record is not served without its header, and becomes a hole if that contradicts it.

**What was run.** The test was seen to fail without the fix. The case was not played on real processes.
