# PH6: Typed tickets were ignored, and a pasted cell gave two entrants

**State:** fixed. **Found by:** a tester. **Tests:** `addTyped` in the shared cases, `web/test/given.test.js`

**How it showed.** "Ann Lee x3" had one ticket. A quoted cell with a line break, pasted from a single column, was two entrants.

**The cause.** Tickets were sought only in columns, and quotes counted only where there was a separator.

**The fix.** The question about tickets also offers the numbers beside the names. Text with such a cell is read as a spreadsheet copies it. [The design](../asking-before-drawing.md) has the options.
