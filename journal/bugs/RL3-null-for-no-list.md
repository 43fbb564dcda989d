# RL3: TypeScript refused a sound receipt if the caller gave null for its list

**State:** fixed. **Found by:** a review. **Test:** `js/test/draw.test.js`

**How it showed.** Since the fix of [TB2](TB2-unbound-bets-pass.md), `verifyReceipt(receipt, trust, null)` called a sound receipt of dice invalid. The types forbid `null`, but plain JavaScript may give it.

**Cause.** Only `undefined` stood for no list, so `null` was a list that the plan did not bind.

**Fix.** Both stand for no list, as they did before. That costs nothing. The test fails without it.

A second tester found that `null` acts just like `undefined` on all 21 receipts of the vectors.
