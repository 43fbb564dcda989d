# UC5: A wait after a break was late beside one hung mirror

**State:** open. **Found by:** a tester. **Test:** `TestAWaitAfterABreakGivesABadMirrorItsTimeBeforeTheRound`, expected to fail

**How it showed.** One mirror of three was paused. Clients that waited for a round every 8 s had it up to 0.8 s late, in Go and TypeScript.
With a list of two, the tests' simulated clock showed 2.5 to 2.7 s, and in Go also beside a dead mirror.

**Cause.** Since the fix of [XS4](XS4-failure-covers-later-reads.md), a call asks a mirror again whose question has failed. But it did so only once the round had come.
The hearing that a wait holds ahead still took the failed question for enough.

**The fix that was undone** (d6dc82e2). A wait asked its unheard mirrors from a few seconds before its round was due, or held a new hearing if the others were too few. In the tester's script, the latest round went from 779 ms to 25 ms.
A second tester then got forged rounds through both clients in two ways, where the commit before gave a conflict.

| find | what happened | why |
| --- | --- | --- |
| WC1 | With a thief, a lagging mirror and a dead one, the forgery left after 0.5 s. | The lagging mirror counted among "the others", though it confirmed nothing. |
| WC2 | The honest mirror was back 2 s before the round, and was not asked. | Its one slow failure, or lost request, stood for the whole wait. |

A late round is better than a forged one, so the change is gone. Its test against a third forgery stays.

**What is left to try.** Keep asking an unheard mirror from the call until the round, and count only that time. A wait that begins just before its round must still be late, since the mirror may have come back in the break.
