# LM1: A row that is shaped like an entrant is drawn

**State:** fixed for workbooks, and a limit of any importer in plain text. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult`, `TestARowThatLooksLikeAnEntrantIsShownAndCanBeLeftOut`

**How it shows.** "Morning Shift" above names is drawn with no question. So is a sum of only some rows, a sum carried forward, and a count that some entrant also has as tickets.
A date in a workbook's column of tickets counts as its stored number.

**The cause.** [The importer](../importing-lists.md) goes by shapes and arithmetic, and these rows differ from entrants in neither.

**The fix.** A workbook says more than its values. A row is now in doubt if its name or amount is bold, italic, larger, merged, or computed from other cells, while fewer than half of the rows' are. A date is never taken for tickets unasked.
We first meant to look for `SUM` over the cell's own column. That misses `=B3+B5` and a sum carried from another sheet, and "unlike its column" needs no parser of formulas.

**What no design can fix.** A text file with "Morning Shift" above seven names is byte for byte a list of eight entrants, one of them a team. With tickets of 1 and 2, every number up to the total is a sum of some rows.
An importer could only ask about every row of every list. So the row stands in the plain list, which the organiser gets, and [the manual](../../docs/LISTS.md) says to read that.

Since [PG1](PG1-header-drawn.md), whoever registers a draw also confirms its count and its first and last rows. A heading in the middle is still drawn, as `TestAHeadingAmongTheNamesIsNotDrawnUnasked` shows, which is expected to fail.
