# DT12: TypeScript read workbooks otherwise than Go (also PU5, PU6, PU7 and half of KB7)

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** `𠮷` became another letter, a chart's tab ended in a `TypeError`, and ISO dates or bytes that Windows-1252 lacks gave another `source`.

**The cause.** Each language had its own library, with its own faults, and the shared cases were all written by one test.

**The fix.** Both read sheets by the same rules, and the cases have workbooks from LibreOffice, openpyxl and XlsxWriter.

**The cost.** A plan that TypeScript made from a workbook that it misread now checks out only with its plain list, as it always did in Go.

The other half of KB7, a drum that is `null`, is fixed too: see `TestANullDrumIsMalformed`.
