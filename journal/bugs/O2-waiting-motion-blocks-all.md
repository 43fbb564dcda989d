# O2: A motion that had to wait kept every other motion out

**State:** fixed. **Found by:** a tester. **Test:** `TestAMotionThatMustWaitKeepsNoOtherOut`

**How it showed.** In the first form of the fix for [C2](C2-motion-without-a-quorum.md), which was never released. A removal became unsafe and waited. The motion that would have mended matters was never carried.

**Cause.** A member kept only the first valid motion that it saw.

**Fix.** It keeps every valid motion, and a maker takes the oldest that need not wait. `status` says when one waits for members. Each motion needs a quorum of the operators, so a cheat cannot fill the pool.

**Cost.** None worth measuring.

**What was run.** The tests were seen to fail with the fix taken out. The tester's script passed once, as did its control.
A second tester read the change, and found no way to break it.
