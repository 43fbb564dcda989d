# TB5: Go's Verify ignored a list that the plan did not bind

**State:** fixed. **Found by:** a review. **Test:** `TestAListIsRefusedIfThePlanBindsNone`

**How it showed.** A tester read it in the code beside [TB2](TB2-unbound-bets-pass.md), and a test confirmed it. `draw.Verify` and `draw.VerifyFile` called a receipt valid beside any file of bets.

**Cause.** They never called `entrants` for a plan with no list. Only the command noticed that its file had not been read.

**Fix.** They always call it, and refuse a list that the plan does not bind. So a caller that has no list must return nil from it. The error is `ErrUnboundList`, which takes the place of the command's own check.

**Run.** The test fails without the fix, and passes with it.

A second tester read every caller, and saw `draw verify` refuse unbound bets on a real devnet.
