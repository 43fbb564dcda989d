# U4: The status did not say that a member waits for its mirror

**State:** fixed. **Found by:** a review. **Test:** `TestAMemberSaysThatItWaitsForItsMirror`, `TestTheWaitForServersBeginsWhenTheMemberCouldVote`

**How it showed.** By reading. After a start, a member waits up to 20 s for its `restore-from` mirror before it votes. Its status said `abstaining`, which the runbook explained only as a wait for the other members.

**Cause.** The monitor did not know of that wait.

**Fix.** The member's own row now says what it waits for. Other members still see only `abstaining`, so no message has changed.

**What was run.** The first test was seen to fail with the note taken out. On real processes, a member with a dead mirror showed the note, and was `ok` 20 s later.

A second tester read the change, and found no fault.
