# PG8: A workbook's cells were not read as they are shown (also DT13)

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`, `web/test/lists.test.js`

**How it showed.** A-007 became 7, a computed 3 was no whole number, and ticket 12345680 was named `1.234568E7`.

**The cause.** The XML's spelling was taken for the cell.

**The fix.** Numbers get 15 digits, codes their letters and zeros, and dates one form. `source` still hashes what is stored, so it has not changed.

**The cost.** The release before cannot find such a list in its workbook, and needs the plain list.
