# LM1: A row that is shaped like an entrant is drawn

**State:** open. **Found by:** a tester. **Test:** `TestARowThatLooksLikeAnEntrantIsAskedAbout`

**How it shows.** "Morning Shift" above names is drawn with no question. So is a sum of only some rows, a sum carried forward, and a count that some entrant also has as tickets.
A date in a workbook's column of tickets counts as its stored number.

**The cause.** [The importer](../importing-lists.md) goes by shapes and arithmetic, and these rows differ from entrants in neither.

**What would help.** A workbook says which cells are formulas or dates, and neither reader passes that on. Nothing can find such a heading in plain text.
