# TP3: In a deep halt, `Latest` gave no `StaleError`

**State:** fixed. **Found by:** a tester. **Test:** `TestLatestIsStaleInAHaltThatNobodyConfirms`, `TestARefusalOfTheLatestRoundNamesTheNewestHeld`, `js/test/client.test.js`

**How it showed.** With 3 of 4 members paused, both clients said "unavailable" after about 10 s (P38, P45). No value was wrong.

**Cause.** Nobody confirms such a halt, so mirrors answer 503, and a client could not learn which round they held.

**Fix.** The 503 names that round. If it is stale and no server has a current one, the client reads it by number, verifies it, and gives a `StaleError`. The tester's script now passes.
The error still matches `ErrUnavailable`, or `is("unavailable")`, since those mirrors may only be cut off. So `draw commit` still does not take them for a check of its clock.

**Cost.** Such a call asks every server, may wait 2.5 s for the named round, and holds a hearing, as in any other halt. Mirrors of earlier releases name no round, and still give "unavailable".
