# PH1: The organiser's own file was called false

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachPlanAndFileHasItsVerdict`, `TestALargeFileIsReadAsItsPlanStates`, `js/test/importer.test.js`, `web/test/given.test.js`, `cmd/tallyglass/testdata/draw_import.txt`

**How it showed.** A table of 5,000 rows and 8 columns was drawn from by its last column, and was then red as the list of that draw. So were three name columns, a row dropped in the middle, and a column of seeds.

**Cause.** A checker searched for the organiser's answers, and took a search that failed for proof.

**Fix.** [A plan says how its file was read.](../saying-how-a-file-was-read.md) Where a checker must still search, it calls a file false only if no answers could make it one that the plan binds.

**Cost.** Older checkers refuse the new plans of imported lists. For an older plan, some changed files are now amber where they were red: [those that may be honest](../saying-how-a-file-was-read.md#an-independent-test).
