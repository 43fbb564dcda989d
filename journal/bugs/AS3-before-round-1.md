# AS3: An emptied member whose clock stood before the genesis denied every round

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberBelievesThatTheChainHasNotBegunOnlyIfTheOthersSaySo`

**How it showed.** A member that had served round 8 came back with an empty disk and a clock a day slow, as a new machine may. It gave 404 for round 8 and for `latest`:
for a moment if it could reach the others, and for as long as it could not. Nobody lied.

**Cause.** Since the fix for [S3](S3-wrong-clock-at-start.md), a member must hear the others before it counts as caught up. One without rounds was excused, because nobody speaks before round 1.

**Fix.** The excuse is gone. A member that has no round, and thinks that none is due, asks each member for round 1 when their link comes up. It needs the same answers as in a halt.

**Cost.** Before round 1, a member gives 503 in place of 404, also at `/healthz`, until enough others have answered: f + 1, or one in a committee of four. No message has changed.

**Runs.** The test fails without the fix. With it, the script gets only 503 until the member has caught up, linked or cut off. Its control, with a clock 5 s slow, was sound before.
Another tester read the fix, and found no way round it.
