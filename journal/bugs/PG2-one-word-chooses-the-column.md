# PG2: One known word chose the wrong column

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`, `web/test/lists.test.js`

**How it showed.** Body weight was taken for tickets, captains for teams, and first names for people. "3 tickets" counted as one.

**The cause.** A known title decided without a look at the other columns.

**The fix.** It decides only if no column rivals it. A rival has a word for names in its title, tells rows of one name apart, looks like the other half of a name, or could hold tickets. Tickets may have a unit. Joining an address to a name is offered last.

**The cost.** A script whose table has other numbers beside `weight` needs `--weight-column weight`.
