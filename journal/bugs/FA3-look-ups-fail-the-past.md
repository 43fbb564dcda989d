# FA3: In a halt, refused look-ups of a draw made reads of the past fail

**State:** fixed. **Found by:** a tester. **Test:** `TestRefusedLookUpsFailNoReadOfThePastInAHalt`

**How it showed.** In the scene of [E2](E2-past-fails-in-a-halt.md), a Go client also looked up a pending draw again and again, as `Register` does. Then 4 or 5 of its 30 reads of the past failed. Without the look-ups, none did.

**Cause.** The fix for [Y3](Y3-past-fails-behind-a-proxy.md) noted a refused look-up as a failure for round 0, which is earlier than every round. So no read went on to that mirror.

**Fix.** Failures of what is no round are kept apart. That costs nothing beyond what Y3 does.

**Runs.** The test fails without the fix, 5 times of 5. With real programs, none of 30 reads then failed, twice.
