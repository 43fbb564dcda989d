# W1: The page left the first entrant out of a list with no titles

**State:** fixed. **Found by:** a tester. **Test:** `TestAListIsReadRightlyOrRefusedOrAskedAbout`, `a list is read rightly, or refused, or asked about, just as the command does it`

**How it showed.** Lines of "Surname, Forename", or a table with no titles, gave 6 entrants of 7, and the draw was green. The command refused the same files.

**The cause.** The page had guesses of its own. It took any text with commas for a table, and any first cell for the title of the names.

**The fix.** Those guesses are gone. The page reads a file just as the command does: as a table only if its name or the organiser says so, and by the columns `name` and `weight` unless others are chosen.
Both ask if a title looks like an entrant's address or number. The cases in `cmd/tallyglass/testdata/lists.json` hold both to the same outcome.

**The cost.** On the page, a table with other titles takes a click for each column.

**What was run.** The table has the tester's 21 lists. Its tests use functions that 023d439 lacks, so they were not run there, where the tester's script showed the bug.
That script now passes all its 47 tests, through the real command and page.

A second tester read the page's and the command's readings side by side, and found no difference.

**Since then.** Other words and shapes still got through, so [importing became a step of its own](../importing-lists.md). `TestEachFileGivesItsRightResult` has the cases now.
