# PG1: A header or a footer was drawn

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`, `cmd/tallyglass/testdata/draw_asking.txt`, `web/test/lists.test.js`

**How it showed.** "Member Name" under a title won a prize. A pasted "Guest Name", a header under a title of two cells, and "Totale Partecipanti" were entrants too.

**The cause.** Only a whole cell could be a known title, one known cell settled the header, and the row under a header was never doubted.

**The fix.** Once titles and totals have gone, each end is held to its own columns. The header's question also offers the next row, and a list with a title above its header is asked about its last row. Whoever registers confirms the count and both ends, and can leave either out.

**The cost.** One more step for organisers. A script is still not asked about an end that differs from the names in nothing. [the design](../reading-what-people-see.md) has the rates, and the rules that were refused.
