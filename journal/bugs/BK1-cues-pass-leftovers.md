# BK1: The cues carried the second copy's head past what a crash had left

**State:** fixed. **Found by:** a tester. **Test:** `TestCuesDoNotCarryTheSecondCopyPastItsLeftovers`

**How it showed.** The tester suspected it of the fixes for [K6](K6-lost-cue.md) and [K8](K8-leftover-shares.md), which were never released, and the test then showed it. A member dies between a block's shares and its tip,
and a resume replaces that block. Its data folder is then restored past that height, but without the new block's shares. The old block's were copied from beside the keys into the hole.

**Cause.** Leftovers are erased before any write that moves a head past them. Keeping the cues is such a write, and did not erase them.

**Fix.** It now does. That costs nothing unless there are leftovers.

**What was run.** The test was seen to fail without the fix. The case was not played on real processes.
