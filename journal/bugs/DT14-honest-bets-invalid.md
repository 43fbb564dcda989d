# DT14: An honest lotto was invalid with its own file of bets

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** `verify` gave status 1 if the organiser had left out a bad bet.

**The cause.** The search never dropped a bet, so that none could be added unseen.

**The fix.** It does, but then takes only the file that the plan's `source` binds.

**The cost.** None.
