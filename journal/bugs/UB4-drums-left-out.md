# UB4: The page left drums out without a word

**State:** fixed. **Found by:** a tester. **Test:** `web/test/verdicts.test.js`

**How it showed.** A lotto drew 1,000 numbers from one drum, and one from another. Looked up by its ID alone, the page was green and showed the first drum, with no sign of the second (P57). No number was false.

**Cause.** A draw by the ID alone stops after 1,000 numbers, and the page listed only the drums that it had reached.

**Fix** (`partsOf` in `web/src/page/result.ts`). The page lists every drum of the plan, and says so if it shows none of a drum's numbers. It shows them once it is given the plan.

**Cost.** None.

**What was run.** The test plays the tester's case on real processes, in Chromium. It fails without the fix, and passes with it.

A reviewer read the fix and found no hole, but did not run it.
