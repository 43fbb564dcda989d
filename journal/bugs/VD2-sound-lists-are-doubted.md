# VD2: Plurals, ordinal titles and random codes were doubted

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult`, `js/test/importer.test.js`

**How it showed.** Tickets shown as "1 entry" and "2 entries" got questions. So did a keno with the titles "1st,2nd", or with a random code that has no digit.

**Cause.** The rules of [TO5](TO5-formats-still-disguise-tickets.md) and [UD4](UD4-keno-counts-other-columns.md) compared too strictly.

**Fix.** Units are alike if only a short ending differs. A title's number takes its ending with it. A ticket with no digit passes if over a quarter are random codes of its length and case.

**Cost.** Among such codes, a sum's label of the same length and case passes, unless it is "total". That is a case of [LM1](LM1-row-like-an-entrant.md).
