# K4: Rounds were published in a halt, by members that were never up together

**State:** fixed in part. **Found by:** a tester. **Test:** `TestMembersThatTakeTurnsDoNotEndAHalt`, `TestMembersThatTakeTurnsOpenNoRoundAsAHaltBegins`

**How it showed.** Four of seven members were up, and five are needed. One was killed and another started, and the rounds that had fallen due were served. That breaks P23.
No value was wrong, early or open to bias, since the rounds were sealed and due, and a quorum had released them.

**Cause.** A member keeps the shares of overdue rounds after their sender has gone, and adds those of later arrivals.

**Fix.** Once a round is overdue by a period and a second, a member opens rounds from shares only while it is linked to a quorum. With at most f faulty and the rest connected, it always is.

**What is left.** An exchange before that time still opens the round, as the second test shows. By reasoning, so does an exchange before the link to a member that has gone silent is given up.
A member cannot know that a sender is still there, so no rule closes this wholly. Asking for the links at every round would only narrow it, and would put timely rounds at the mercy of one link.

**Cost.** After a halt, links that fail in turn no longer let shares add up. One member must have a quorum at once, and the others fetch its openings.

**What was run.** The first test was seen to fail without the fix. The tester's script broke once before the fix, and was sound once after it.
A second tester ran the script and its control, members that link to only some others, and a halt across a handover. No new halt or late round came of them.
