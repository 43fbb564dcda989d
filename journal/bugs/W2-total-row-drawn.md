# W2: A "Total" row was drawn, and a column of tickets was ignored

**State:** fixed. **Found by:** a tester. **Test:** `TestAListIsReadRightlyOrRefusedOrAskedAbout`, `a list is read rightly, or refused, or asked about, just as the command does it`, `TestScripts/draw_asking`, `a list that may be misread is shown to its end, and needs an answer for each reading`

**How it showed.** A last row `Total,,14` became an entrant with half the tickets. Titles and footnotes were drawn too, "Tickets" counted on the page but not in the command, and Polish or Russian names were garbled.

**The cause.** Neither tool looked for a misreading, and the page showed only the first rows.

**The fix.** Both look for the same signs (`draw_doubts.go` and `doubts.ts`): a sum, a title or a footnote among the entrants, by its words, its shape or its weight; a column of tickets or of
names that is not used; a table or a formatted document read as text; and letters that differ between code pages. Any sign stops the plan until the organiser answers. The page shows the last rows too.

**The cost.** A sign can be wrong, since an entrant may be called Total, or hold just half the tickets. A script must then give `--yes`. One with a file in Windows-1252 that has letters such as ø or è must give `--encoding`.
No program can know a heading that looks just like the names below it. For that, the organiser is shown both ends of the list (W3).

**What was run.** The last two tests fail on 023d439. The tester's script passes all its 47 tests: each of its 21 lists is refused or asked about, by both tools.

A second tester gave the command 24 lists: 11 honest ones of odd shapes needed `--yes` or another flag, and a last line "Total entries: 3" below only three names passed with no question.

**Since then.** Other words and shapes still got through, so [importing became a step of its own](../importing-lists.md). `TestEachFileGivesItsRightResult` has the cases now, and `--yes` no longer keeps such a row.
