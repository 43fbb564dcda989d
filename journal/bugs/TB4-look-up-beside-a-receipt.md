# TB4: With a receipt loaded, Look up looked nothing up

**State:** fixed. **Found by:** a review. **Test:** `web/test/verdicts.test.js`

**How it showed.** A tester read it in the code, and a test confirmed it. A receipt that a retired quorum's keys had forged stayed green after its reader pressed Look up, though the mirror had the true round.

**Cause.** Beside a receipt the button only compared the ID with the receipt's own, so the check of [TB1](TB1-page-prefers-a-receipts-round.md) was never reached.

**Fix.** The button opens the draw's own page with the files, which holds the receipt to the mirror's round. With no mirror, the offline verdict stays, and the page says that a look-up needs one.
The cost is that a reader who presses the button now waits for the mirror. Typing the ID still gives the offline verdict.

**Run.** The test fails without the fix, and passes with it.

A second tester read the ways from the button to a verdict, and found none that leaves a loaded receipt green without the mirror's round, if a mirror is chosen.
