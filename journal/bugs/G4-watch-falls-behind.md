# G4: After one pause, a watch fell ever further behind

**State:** fixed. **Found by:** a tester. **Test:** `TestAWatchThatHasPausedCatchesUp`, `TestACallerInThePastDoesNotHoldUpOneInThePresent`

**How it showed.** A program was busy for 10 s, so its streams closed. Hostile mirrors answered its reads truly but slowly, and two minutes later its
rounds came 63 s late. This is one of the triggers of R8.

**Cause.** `Wait` read an overdue round, and opened no stream while reads succeeded, however slowly.

**Fix.** When that read has taken half a second, the streams may give the round as well. This caused a new bug, which a tester found (N4): one caller
in the past drew the streams there, and another that waited for a coming round was never served. So a wait now turns to reading when its round is
overdue and the streams are replaying the past.

**Cost.** Two streams for some seconds. Beside a caller in the past, a round comes a quarter of a second and a read late.

**Run.** The first test fails on 023d439, and the second failed with only the first fix. With real programs, the watch was 0.0 s late after its pause.
In the second scene, at mirrors 300 ms away, the round came 0.5 to 1.4 s late.

A tester ran the second scene again, and the round came 0.6 to 1.4 s late.
