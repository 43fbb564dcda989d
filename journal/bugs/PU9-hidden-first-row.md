# PU9: Go missed a hidden first row

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** A sheet that began at a hidden row 3 had that row drawn, unasked.

**The cause.** excelize gave that row's options for row 1.

**The fix.** Each row's own tag is read. A row with no height, and a hidden column or sheet, are hidden too.

**The cost.** None.
