# H1: A dead mirror's second comparison let an answer go before the first had ended

**State:** fixed. **Found by:** a tester. **Test:** `TestADeadServersSecondComparisonDoesNotEndTheFirst`

**How it showed.** `tallyglass get` had a forger, a prompt honest mirror and a dead one. Stopped for 155 s during its first comparison, it printed the forged round in 3 runs of 8.

**Cause.** Answers waited only for the newest comparison. After the pause that was of the dead mirror alone, which failed at once.

**Fix.** By the rule of [G3](G3-retired-keys.md), an answer waits until each mirror covers it. It costs nothing more.

**Run.** The test fails on cf67b38. With the new rule alone, the tester's script still gave 3 forgeries in 8. The likely cause was that the honest mirror had closed the handshake during the pause, which counted as its failure. With the second try of [Q5](Q5-pause-in-a-handshake.md), and with the cover judged when the answer leaves, all 8 runs stopped with a conflict, as did both controls.
