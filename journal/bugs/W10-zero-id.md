# W10: With the ID of all zeros, an unregistered receipt was called proved

**State:** fixed. **Found by:** a tester. **Test:** `TestScripts/draw`

**How it showed.** `draw verify` with that ID and `--plan` said that an unregistered plan "was fixed before anybody could know the value".

**The cause.** `draw.Trust` takes the zero ID for none, but the command chose its words by whether `--draw` was given.

**The fix.** `--draw` refuses that ID, in every command. No draw can have it.

**The cost.** None.

**What was run.** The test fails on 023d439. The tester's script passes, with its controls.

A second tester read the other flags, and found that `--plan` refuses all zeros too.
