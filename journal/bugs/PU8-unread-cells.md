# PU8: Cells that a library could not read were empty (also PU16)

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** Go dropped a name whose shared text was missing, and TypeScript one in a CDATA section.

**The cause.** excelize discards that error, and read-excel-file passes over CDATA.

**The fix.** Sheets are read straight from an XML parser, by the same rules in both. A cell that cannot be read is a refusal.

**The cost.** See [the design](../reading-what-people-see.md).
