# PG3: A private raffle's printed record named losers

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`

**How it showed.** The paper had their addresses and telephone numbers. It also said that rows whose tickets were added up were not in the draw.

**The cause.** It copied the screen's rows left out.

**The fix.** Paper gets only the rows' numbers, and added rows are told apart.

**The cost.** None.
