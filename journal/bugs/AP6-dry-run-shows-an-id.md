# AP6: A dry run showed an ID with no word that it would not be the draw's

**State:** fixed. **Found by:** a tester. **Test:** `TestScripts/draw_asking`

**How it showed.** `draw commit --dry-run` printed an ID and a closing time just as a real run does, and ended with status 0. Without `--closes`, a run in a later minute has another ID, so entrants who were given the first would hold a void draw.

**The cause.** The dry run only stopped short of writing and sending.

**The fix.** It says that it was a dry run, and warns against publishing an ID whose closing time was not given.

**The cost.** None.

**What was run.** The test fails without the fix, and passes with it.
