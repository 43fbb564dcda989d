# DT10: A formula with no stored value vanished (also PU3)

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** A workbook from openpyxl lost the entrants whose names were formulas.

**The cause.** Both libraries gave such a cell as empty.

**The fix.** It is a doubt, and its row cannot count. XlsxWriter stores 0 and asks for a recalculation, which is treated alike.

**The cost.** Such a workbook must be saved by a spreadsheet first.
