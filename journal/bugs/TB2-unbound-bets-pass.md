# TB2: Any file of bets passed the check, if the plan bound none

**State:** fixed. **Found by:** a tester. **Test:** `js/test/draw.test.js`, `web/test/verdicts.test.js`

**How it showed.** An organiser registered a lotto with no bets, and published some after the draw, with a friend's winning line. TypeScript's `verifyReceipt` called the receipt and that file valid, and the page was green with the file in its box.

**Cause.** The library and the page both skipped the file whenever the plan had no list.

**Fix.** A list that is given is always checked, and a plan that binds none refuses it. [TB5](TB5-go-verify-ignores-a-list.md) is the same mistake in Go.

**Run.** Each test fails without the fix, and passes with it.

A second tester ran the first one's script again on a real devnet, and the command, TypeScript and the page all refused the bets. But a list that was left in the page's box made a sound draw red ([AW2](AW2-leftover-list-makes-red.md)).
