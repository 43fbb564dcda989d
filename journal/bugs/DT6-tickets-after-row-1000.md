# DT6: Tickets were ignored if the first 1,000 rows held 1

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** A raffle of 3,500 tickets was drawn with 1,500, unasked.

**The cause.** Columns were judged by 1,000 rows. The separator had the same flaw, with 100 lines.

**The fix.** Whole columns are judged, and any line that ends in another separator and a number is asked about.

**The cost.** Some time, and 16 bytes for each cell in Go. Neither was measured.
