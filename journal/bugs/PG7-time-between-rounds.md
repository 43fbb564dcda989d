# PG7: The page and `get` gave different rounds for one time

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`

**How it showed.** The page showed a value that was public at that time.

**The cause.** It rounded down.

**The fix.** It rounds up.

**The cost.** None.
