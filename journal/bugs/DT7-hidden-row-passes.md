# DT7: A checker said nothing of a hidden row that counted

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`, `web/test/verdicts.test.js`

**How it showed.** A workbook whose hidden row held 500 tickets was called the draw's, with no word of that row.

**The cause.** The search for answers kept the row, and nothing recorded what was kept.

**The fix.** An import records each row that counts against a doubt, and all that counts though it is hidden. The commands and their JSON show both, and the page puts the second into its verdict.

**The cost.** The status stays 0, as for a row that was left out. Status 3 was refused: an organiser may keep the rows that a filter hides, and such a released plan must keep its verdict. Binding what is hidden into `source` would not stop a cheat, who can make the older form of plan.
