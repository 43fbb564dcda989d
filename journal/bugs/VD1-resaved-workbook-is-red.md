# VD1: A true workbook that was only saved again was red

**State:** fixed. **Found by:** a tester. **Tests:** `TestAWorkbookThatWasSavedAgainIsNotCalledFalse`, `js/test/importer.test.js`

**How it showed.** A spoilt bet or a last row was left out of a workbook. Once that was saved again, the command and the page called it false.

**Cause.** A checker left such a row out only of the file that the plan binds. Since [XL1](XL1-formats-fool-the-checker.md), any change of a workbook's bytes made it another file.

**Fix.** A source that may be of a workbook's bytes proves nothing about its cells, so such a file is amber, in both languages.

**Cost.** For a workbook's new plan, a file with a first or last row added since is amber too, and not red.
