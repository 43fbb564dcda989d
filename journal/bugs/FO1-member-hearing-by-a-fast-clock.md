# FO1: A member's hearing that was held by a fast clock counted as fresh for too long

**State:** fixed. **Found by:** a review. **Test:** `TestAMembersHearingLastsThirtySecondsAndNoneBeforeItBegan`

**How it showed.** By reading, and then in a test. A member heard its peers while its clock was a year fast. Once the clock had been set right, it held no hearing for a year.

**Cause.** The fix of [RL1](RL1-hearing-by-a-fast-clock.md) reached only mirrors.

**Fix** (`member.Services.settleAgain`). A hearing that seems to lie ahead is not fresh. That costs one more hearing after a clock is set back.

**Run.** The test checks that rule alone, and fails without it.

A tester read the fix, and found no gap.
