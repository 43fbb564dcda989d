# UM2: A peer that had taken a handover was counted against it

**State:** fixed. **Found by:** a review. **Test:** `TestAPeerThatTakesAHandoverDuringAHearingIsNotCountedAgainstIt`

**How it showed.** In a test, f colluders showed a replaced plain block, and one honest peer took the true handover during the hearing. The member then refused that handover (P16).

**Cause.** The fix of [UG1](UG1-replaced-plain-block-denies-a-handover.md) lets last headers bind a chain once more than f peers show one. It counted the handover's own header among them.

**Fix** (`bind` in `internal/fetch/replaced.go`). Headers that hand over are left out of that count.

**Cost.** None.

**What was run.** The test fails without the fix, and passes with it. Nothing was played on real processes. The reviewer wrote the fix, and a maintainer read it.
