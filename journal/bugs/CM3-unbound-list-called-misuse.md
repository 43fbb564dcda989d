# CM3: A list that the plan did not bind was called misuse

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/draw.txt`

**How it showed.** `draw verify --bets FILE` exited with 2 if the plan bound no list. That status says that no check was made, but the file had been refused ([TB2](TB2-unbound-bets-pass.md)).

**Cause.** The command shared the error with those that an organiser runs, where it is a slip.

**Fix.** `draw verify` exits with 1, as for any other list that is not the plan's. That costs nothing.

**What was run.** The test had expected 2. It now expects 1, fails without the fix, and passes with it.

A second tester gave both `--bets` and `--entrants` for a real receipt that binds no list, and each ended with 1.
