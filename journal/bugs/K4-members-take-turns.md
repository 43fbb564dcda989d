# K4: Rounds were published in a halt, by members that were never up together

**State:** fixed in part. **Found by:** a tester. **Test:** `TestMembersThatTakeTurnsDoNotEndAHalt`, `TestMembersThatTakeTurnsOpenNoRoundAsAHaltBegins`

**How it showed.** Four of seven members were up, and five are needed. One was killed and another started, and the rounds that had fallen due were served. That breaks P23.
No value was wrong, early or open to bias, since the rounds were sealed and due, and a quorum had released them.

**Cause.** A member keeps the shares of overdue rounds after their sender has gone, and adds those of later arrivals.

**Fix.** Once a round is overdue by a period and a second, a member opens rounds from shares only while it is linked to a quorum. With at most f faulty and the rest connected, it always is.
Since [TM1](TM1-paused-members-take-turns.md), it must also have heard from that quorum lately.

**What is left.** An exchange before that time still opens the round, as the second test shows. By reasoning, so does a later exchange, if a member that is paused or cut off has spoken within the few seconds that TM1 allows.
Asking for the links at every round, or for a fresh answer from a quorum before a share leaves, would only narrow it. The first would put timely rounds at the mercy of one link, and the second would make every round two trips later.

**Why no design can close it.** Take any design, and a run in which all members are up and connected, no two of them work at the same instant, and a round is published. Members work for microseconds and trips take milliseconds, so a design
that keeps P20 has such runs. Now make a second run, with the same messages at the same times. In it each member is paused whenever it is not working, and what is sent to it waits in its socket until the instant at which it
handled it in the first run. Each member reads the same bytes and the same clock in both runs, so the round is published in both. But in the second, no two members are ever up together. So P23 can hold only
for a halt that lasts longer than members can be slow, and the only choice is how long that is. Here it is a period and a second, and a shorter time would leave less of the 5 s in which P20 must be kept.

**Cost.** After a halt, links that fail in turn no longer let shares add up. One member must have a quorum at once, and the others fetch its openings.

**What was run.** The first test was seen to fail without the fix. The tester's script broke once before the fix, and was sound once after it.
A second tester ran the script and its control, members that link to only some others, and a halt across a handover. No new halt or late round came of them.
