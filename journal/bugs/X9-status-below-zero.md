# X9: The status command succeeded at a margin below zero

**State:** fixed. **Found by:** a tester. **Test:** `TestAMarginBelowZeroIsAnAlarmOnceTheChainHasBegun`

**How it showed.** In the story of [E6](E6-honest-called-lying.md), `status` printed a margin of -2 and exited with status 0. By reading, `doctor` marked such a beacon `ok`.

**Cause.** Both went by whether rounds or blocks had stopped, and a margin below zero comes before that, or without it if the view is wrong.

**Fix.** Once round 1 is due, such a margin is an alarm for both.

**Cost.** Both fail for a few seconds after a member starts, until it has heard a quorum.

**What was run.** The test was seen to fail without the fix. It was not played on real processes.

A second tester read every test and command that runs `status` for a new false alarm, and found none but the cost above.
