# W3: `draw commit` showed its reading of the list only as it sent it

**State:** fixed. **Found by:** a tester. **Test:** `TestScripts/draw_asking`

**How it showed.** An organiser who saw a misreading and pressed Ctrl-C one second later could not mend it, since the first plan counts for good.

**The cause.** The command printed the reading and sent the claim in the same moment.

**The fix.** On a terminal it shows the reading, and waits for `yes`. It asks before it looks at the clock, so that the closing time cannot pass during the question.
With no terminal it asks nothing, but refuses a list that is in doubt (W2). `--dry-run` shows the reading and sends nothing, and `--yes` accepts it.

**The cost.** A script that is started from a terminal is asked too, unless it gives `--yes` or takes its input from elsewhere.

**What was run.** The test fails on 023d439, at its first step. The tester's script passes, with its controls.

Two leads were mended beside it. `draw run` looks at `--out` again after its wait, so that it no longer replaces a receipt that another draw has put there meanwhile
(`TestAReceiptReplacesNoFileThatCameDuringTheWait`, which fails on 023d439). And the command and the page say "not registered yet" only as far as their mirrors show.

A second tester followed the README's walk on a terminal, which worked, and found AP2 and AP6 beside it.
