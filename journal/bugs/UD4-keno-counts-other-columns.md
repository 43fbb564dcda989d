# UD4: A keno's stakes, dates and total were taken for marked numbers

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult`, `js/test/importer.test.js`

**How it showed.** With no question, a column of stakes or dates added numbers to each bet, "Total,2" was a bet, and a bet with no ticket lost its first number.

**Cause.** In other games the count of numbers shows all this. A keno's bet may have any count.

**Fix.** In both languages, a keno's bet is in doubt if the header has unlike titles for its numbers, if unlike signs stand between them, or if its ticket is unlike most: with no digit, or a number of the drum.

**Cost.** A column of stakes with no title looks just like marked numbers, so no importer can tell. That is a case of [LM1](LM1-row-like-an-entrant.md).
