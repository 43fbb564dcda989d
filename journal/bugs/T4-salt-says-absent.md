# T4: A changed salt told the winner that she was not on the list

**State:** fixed. **Found by:** a tester. **Test:** `TestAHiddenListNeverCallsANameAbsent`, `does not tell a winner whose salt was changed that she is absent`

**How it showed.** With one salt changed in a link, the page was green, and said that the winner was not on the list. So did `draw check` and both libraries.

**The cause.** The root fixes each entry's hash and weight, but not its salt. So a hidden list can show that a name is there, and never that it is not.

**The fix.** Nothing says "absent" of a hidden list. Go's `Find` returns the new `ErrNotFound`, and `findHidden` returns `"unknown"`. `draw check` exits with 2, for no verdict, in place of 1.
A changed salt also makes a true receipt fail, so the page now says that either the result or the file of proofs is false, and the command says the like. The page no longer marks
a list as differing from the plan's when it merely could not find out how that was read. Those last changes of words have no test of their own.

**The cost.** An entrant who was really left off cannot prove that from the file, and must ask for a proof of entry. Proving absence would change every list's root.

**What was run.** Both tests fail on 023d439, and so do the cases `hidden_lists` of `js/test/draw.test.js`. The tester's script passes, with its controls.

A second tester read the command, the page and both libraries for another claim of absence, and found none.
