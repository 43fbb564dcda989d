# Y2: One mirror's "overdue" made a healthy beacon stale

**State:** fixed. **Found by:** a tester. **Test:** `TestOneServersOverdueIsNotPassedOnBeforeTheRestAreHeard`

**How it showed.** One mirror answered every read with `overdue`, and the caller's time ran out before the good one had answered. In Go, `Latest` gave a `StaleError`, and the error of `Get` matched `ErrOverdue`.

**Cause.** By [G2](G2-false-not-yet.md), a call that ends before every mirror is heard keeps only the text of its denials. The answer that [S14](S14-members-take-back.md) added was not counted among them.

**Fix.** It is. That costs nothing. In TypeScript such a call throws only its signal's reason.

**Run.** The test fails without the fix. With real programs, both calls then gave only the deadline, as they do when that mirror answers with a plain 503.

A second tester read the change and its tests, and found no fault, but made no run of real programs against it.
