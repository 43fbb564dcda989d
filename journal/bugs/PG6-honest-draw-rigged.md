# PG6: An honest draw was called rigged

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`, `web/test/lotto.test.js`

**How it showed.** An ID with only its list was red, as was a batch's `receipts.jsonl`.

**The cause.** The ID was compared with a plan that had not been read, and a file of several tickets was taken for a list.

**The fix.** Nothing is compared until there is a plan. Of a batch's file, the code's own lines are checked.

**The cost.** None.
