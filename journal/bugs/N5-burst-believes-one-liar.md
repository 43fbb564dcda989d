# N5: A burst of reads believed one mirror that feigned a halt

**State:** fixed. **Found by:** a tester. **Test:** `TestANewClientsBurstOfReadsGetsPastOneLiar`, `TestOneForgerDoesNotTurnNotYetIntoAForgery`

**How it showed.** One mirror of three feigned a halt. Of a Go client's 100 reads at once, 77 said `ErrNotYet` or gave a `StaleError`, having asked only that
mirror. Also, `get` of a future round exited with 1, for a forgery, if one mirror forged while the others said "not yet".

**Cause.** The first fix for [G2](G2-false-not-yet.md) gave a free retry only away from a mirror that had failed. Denying a round that the client has not seen
is no failure, so those retries needed credit, which ran out. The command took any one mirror's forgery for the verdict on all.

**Fix.** If the budget would end a read with a denial, every other mirror is asked, outside it. G2 has the cost. The command exits with 2.

**Run.** Both tests failed without their fixes. When a second tester ran the scene again on real programs, none of 1,800 reads failed, and `get` exited
with 2. A burst of 1,000 showed another cause, [AG1](AG1-request-never-sent.md).
