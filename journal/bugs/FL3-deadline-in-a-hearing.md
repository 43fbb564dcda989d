# FL3: A member whose deadline passed during a hearing ended with an error

**State:** fixed. **Found by:** CI. **Test:** `TestAMemberWhoseContextEndsDuringAHearingEndsWithoutAnError`, `TestAMemberPassesOverTheErrorOfItsOwnEndAndNoOther`

**How it showed.** `TestAFooledMemberEndsAndStaysDownUntilBothCopiesAreEmptied` failed once under the race detector on busy cores, with "context deadline exceeded".

**Cause.** Since the fix of [AQ1](AQ1-paused-mirror-takes-a-fork.md), a hearing of lineages that is cut short returns its context's error. `member.Run` passed over a cancellation, but not over a deadline.
The command only ever cancels, so no operator could have seen this.

**Fix.** `member.Run` passes over whichever error its context has ended with, as a mirror does. That costs nothing.

**What was run.** The new test fails without the fix, and passed twenty runs with it. The older test is unchanged.

Later the first test came to pass without the fix. Hearings had been rebuilt, and as far as we read, no service passes their context's error on any more.
The second test adds a service that does, and fails without the fix. It also checks that no other error is passed over.

A second tester sent SIGTERM to a real member at eight moments of its first 3 s beside silent peers, and it ended with status 0 each time. A conflict in its hearing still gave status 2. The command cannot set a deadline, so none was played.
