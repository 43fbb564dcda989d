# NR1: With a long period, a restarted member gave 503 until the next round

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberThatRestartsBetweenRoundsIsCaughtUpBeforeTheNext`, `TestAnswersFromBeforeARoundWasDueConfirmNoHalt`

**How it showed.** On a real chain with a period of ten minutes, the members were restarted in turn between two rounds. `latest` and `/healthz` then gave 503 until the next round, at a restarted mirror too (P16, P47).

**Cause.** A member serves `latest` only once more than f peers have shown that they are no further. Between rounds nobody sends a share, and a member asked only once a round was overdue, or before round 1.

**Fix.** Until it has that word, a member asks its peers, whichever round is next. That replaces the special case for round 1.
Such an answer must not confirm a halt later on, as it could have at a member that was then paused. So those that came early are dropped once the round is overdue.

**What failed first.** We only widened the special case, which asks once as each link comes up. The unit test passed, and three of four real members still gave 503.
The answer travels in the other lane, and we take it that this was not up yet. So the question is repeated.

**Cost.** A few small messages after a start.
