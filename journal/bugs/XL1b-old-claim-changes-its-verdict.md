# XL1b: With only an ID, an earlier draw's stripped workbook turned amber

**State:** fixed. **Found by:** a review. **Tests:** `js/test/importer.test.js`

**How it showed.** A plan of `bd7d54a` bound a file with more than the list. A workbook of only the list was green in that release, and then amber.

**Cause.** A claim does not show what kind of file it binds, and [XL1](XL1-formats-fool-the-checker.md)'s second fix took it for a workbook's bytes.

**Fix.** With no plan, a workbook of only the list passes, as in that release.

**Cost.** With only an ID, a workbook whose row was hidden since passes too, and the row is named. That is left of XL1.
