# PU4: An East Asian date counted as 46,024 tickets

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** One entrant held nearly all the tickets, unasked.

**The cause.** Only the built-in formats 14 to 22 were known as dates, and no times.

**The fix.** All built-in dates and times are known, and such a cell is read as a date, which is no number.

**The cost.** Its row can no longer be kept with the stored number. The cell must be mended.
