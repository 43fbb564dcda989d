# Y3: Reads of the past still failed in a halt, if the dead mirror was behind nginx

**State:** fixed. **Found by:** a tester. **Test:** `TestADeadServerFailsNoReadOfThePastInAHalt`

**How it showed.** In the scene of [E2](E2-past-fails-in-a-halt.md), with the shipped `nginx.conf` in front of the dead mirror, 7 of a Go client's 30 reads failed. Without nginx, none did.

**Cause.** The first fix let a read go on only if no mirror had begun an answer, and nginx answers 503. Its test could no longer fail either. It read one round again and again, and `Get` gives a round that it holds when the mirrors fail.

**Fix.** A mirror's failure to give one round says nothing of earlier ones. So a read that has failed goes on, outside the budget, to a mirror that has failed only for later rounds in the last 4 s. That replaces the first fix.
The test reads another round each time, and has both kinds of dead mirror.

**Cost.** While all mirrors fail, each gets a few more reads of the past: one for each round that is earlier than all that it has just failed to give.

**Run.** The case with the proxy fails without the fix. With real programs, none of 30 reads then failed.

A second tester added refused look-ups of a draw, and reads of the past failed again: see [FA3](FA3-look-ups-fail-the-past.md).
