# DT8: `verify --json` did not show a dropped entrant

**State:** fixed. **Found by:** a tester. **Tests:** `cmd/tallyglass/testdata/draw_asking.txt`

**How it showed.** A program learned only that the table was valid.

**The cause.** Only the text had the reading, and `winners` had it nowhere.

**The fix.** Both commands give it, in JSON as `imported`.

**The cost.** None.
