# XL2: Tickets in a format were ignored

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** A column in the format `"Qty "0` gave 5 tickets for 73, unasked.

**The cause.** The first fix of [PG8](PG8-cells-not-as-shown.md) made text of every such number before the columns were judged.

**The fix.** Cells stay numbers, and only the name's columns take on their codes, once they are chosen.
