# TO5: Formats with a comma, a point or a condition still disguised a row

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** 5000 tickets were shown as 5 by `#,##0,` or `[<100]0;"5"`, and as 5.000 by `0"."000`. Neither the import nor the checker named the row, nor one with a name in `"Not "@`.

**The cause.** [XL1](XL1-formats-fool-the-checker.md)'s fix compared only codes, and only their digits. It trusted every other format that has a place for the value.

**The fix.** A row counts as hidden if any section that can apply scales or repeats the value, or adds a numeral or a point to it, or a letter to a text. A code must show its tickets as one number. The former rules also name a number that is shown as a date.

**The cost.** An import also asks about tickets that are shown as percentages, fractions or with an exponent.

**Words.** At first any word beside a number counted as its unit, even in `0" thousand"`. No list of words could tell those apart, but one that all rows share changes nobody's chances.
So a row now counts as hidden unless over half of the rows show their tickets with the same letters, a plural's s aside. So does one whose format chooses its word by a condition.
