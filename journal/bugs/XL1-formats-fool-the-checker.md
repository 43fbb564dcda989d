# XL1: Formats disguised a row from the checker

**State:** fixed, but for a row of formulas. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** `verify` said nothing of a row in the format `;;;`, of 500 shown as 5, or of 3 shown as 300.

**The cause.** A format with no place for the value was taken for none, and the former rules never compared what is shown with what is stored.

**The fix.** Such a row counts as hidden, by either rules. So an import asks, and every checker names it.

**What is left.** An added row of formulas with no value is named as left out, but the status stays 0, since a released plan could have been made from that very file. `TestAnAddedRowOfFormulasDoesNotPass` is expected to fail. Colours and conditional formats can still disguise a cell.
