# N4: A caller in the past kept another from ever getting its round

**State:** fixed. **Found by:** a tester. **Test:** `TestACallerInThePastDoesNotHoldUpOneInThePresent`

**How it showed.** One goroutine went through old rounds while another waited for a coming one, at honest mirrors 300 ms away. The second still had
nothing when it was ended, over 50 s late, in 3 runs of 3.

**Cause.** The first fix for [G4](G4-watch-falls-behind.md) let a slow read of the past draw the streams there. A caller whose round was not yet due
listened only to the streams, which stayed in the past.

**Fix.** A wait turns to reading when its round is overdue and the streams are replaying the past.

**Cost.** Beside a caller in the past, a round comes a quarter of a second and a read late.

**Run.** The test failed with only the first fix for G4. When a second tester ran the scene again on real programs, the round came 0.6 to 1.4 s late, and
0.2 s late with no other caller.
