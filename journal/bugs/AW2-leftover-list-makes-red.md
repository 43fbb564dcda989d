# AW2: The last draw's list made a sound lotto red

**State:** fixed. **Found by:** a tester. **Test:** `web/test/verdicts.test.js`

**How it showed.** In Chromium, on a real devnet's page, a reader checked a raffle with its list, and then gave the receipt of a draw of numbers that binds no bets. The page was red, and only a reload emptied the list's box.

**Cause.** Since [TB2](TB2-unbound-bets-pass.md), a plan that binds no list refuses one. The page offered it the file that the last check had left in the box.

**Fix.** If a receipt has shown that file to be its own list, the page takes it out of the box when a plan with no list comes. A file that the reader gives anew is still refused. That costs nothing.
A leftover file that matched no receipt is still refused too, since the page cannot tell it from bets that were written after the draw.

**Run.** The test fails without the fix, and passes with it.

For another tester, in Chromium, dice after a raffle were green, and late bets, a list given anew and a changed result were red.
