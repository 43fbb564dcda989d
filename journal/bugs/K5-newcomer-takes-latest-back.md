# K5: A newcomer on a disk one round old took `latest` back

**State:** fixed. **Found by:** a tester. **Test:** `TestNoWordMakesAServerTakeBackARound`, `TestAMemberWithASlowClockIsNotCaughtUpUntilItHasHeardTheOthers`

**How it showed.** A newcomer still copied the old committee's rounds. It had served round 17, was restarted on a copy of its disk that was one round old, and at once called round 16 the latest.

**Cause.** A member without a seat counted as caught up whenever the next round was under 3 s overdue, though it had heard nobody.

**Fix.** It must have copied a round since its start ([S3](S3-wrong-clock-at-start.md)), and hold the round that was due then ([S14](S14-members-take-back.md)).

**Cost.** Such a member needs up to a period more after a start before it names the latest round. If it starts in a halt, it also refuses streams until a round comes.

**Runs.** Both tests fail on the old code. A second tester ran the script and its control again: none of six restarts took a round back.
