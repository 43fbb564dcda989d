# QA4: Callbacks were handed stamps and rounds that had not been compared

**State:** fixed. **Found by:** a review. **Test:** `TestAReportHoldsNoRoundThatHasNotBeenCompared`, `js/test/handovers.test.js`

**How it showed.** In tests, beside a prompt honest mirror. TypeScript's `onWait` got a stamp that a retired committee's keys had forged, which says that an ID has no claim so far.
Go's `WithReport` and TypeScript's `onFailure` got a `StaleError` that held a forged round, though that type calls its round verified.

**Cause.** The comparison of [Q6](Q6-retired-keys-forge-their-past.md) guarded only what a call returns.

**Fix.** Every stamp is compared before a wait keeps it. A stale answer reaches a report as text alone, and in TypeScript with the code `stale`.

**Cost.** A wait for a stamp compares each block that it passes while a handover is known to be coming. A report no longer holds a `StaleError`.

**Run.** The three tests fail without the fix.
