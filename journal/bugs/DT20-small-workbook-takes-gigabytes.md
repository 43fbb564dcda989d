# DT20: A workbook of 5 KB took 3 GiB

**State:** fixed. **Found by:** a tester. **Tests:** `TestCellsThatShareALongTextAreRefusedInLittleMemory`, `js/test/importer.test.js`

**How it showed.** 30,000 cells shared one long text.

**The cause.** It was copied for each cell, and nothing bounded the sum.

**The fix.** A shared text is tidied once. The text and the cells of all sheets count against the limits, and no part is read twice.

**The cost.** None.
