# UB2: The page vouched for a list that it had not read

**State:** fixed. **Found by:** a tester. **Test:** `web/test/verdicts.test.js`

**How it showed.** With no ID looked up, a reader chose a true file of proofs in the first box, and a changed list in the second. The page said "This plan was made from this list" (P58).
It was not green, and named no winner. The other way round, a true receipt with a true proof of entry in the second box was red.

**Cause.** A file of proofs took the list's place without a word, which [RD2](RD2-green-beside-an-unchecked-file.md) had mended only for dropped files and at a draw's address. Any other document in the second box was read as a list.

**Fix** (`examine` in `web/src/worker/draws.ts`). In both cases the page says that the file cannot be checked, and why.

**Cost.** A list that is itself a plan, a receipt or a proof of entry, as a whole file, cannot be checked on the page. No format changed.

**What was run.** The test fails without the fix, and passes with it. The tester's script was played again in Chromium, and its controls gave the same verdicts as before.

A second tester tried 24 pairs of files in the two boxes, and no verdict vouched for a list that had not been read. Beside a proof of entry the second file is still ignored, and that verdict says nothing of a list.
