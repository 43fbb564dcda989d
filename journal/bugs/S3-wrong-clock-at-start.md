# S3: A wrong clock at a mirror's start took rounds back, or left it at 503

**State:** fixed. **Found by:** a tester. **Test:** `TestAnOldFolderThatIsOnTimeByASlowClockIsNotTheLatest`, `TestAClockThatWasFastAtTheStartCountsOnlyUntilItIsSetRight`, `TestAMemberWithASlowClockIsNotCaughtUpUntilItHasHeardTheOthers`, `TestALiarThatAnswersFirstTakesNoRoundBack`, `TestASlowClockAndALiarTakeNoRoundBack`

**Closed** by [a majority or a pin](../pins-and-lists.md). A mirror gives no `latest` and no 404 until over half of its upstreams, or the pinned one, have told their newest round, and it holds that.
The argument below assumed that a mirror with 39 of 40 upstreams dead must start. A trial fix asked only for a hearing's majority. But upstreams that are catching up answer a hearing too, and tell no round.
The cost is that a restarted mirror with neither gives 503, where it served until its sealed rounds ran out. What follows is the earlier history.

**How it showed.** With an old folder, a clock a minute slow and no upstream in reach, a mirror took rounds back. One that started an hour fast gave 503 long after its clock had been set right.

**Cause.** The round that was due at the start was trusted alone, and for ever.

**Fix.** Beside the clock, a mirror must have heard an upstream, and hold what any has proved. It asks all of them until then, since the three that it has chosen may be dead.
The first to answer may lie, so each of them must also have answered or failed, or have been silent for 2 s.
A member had the same flaw. It must now have heard from f + 1 others who are no further, or have opened a round from shares, or had a halt confirmed. [So must one without a seat](YH2-member-with-no-seat-takes-rounds-back.md).
When the clock is set right, so is the time of the start.

**What is left.** An old folder, a slow clock and upstreams of which only liars answer within 2 s still take rounds back, until an honest source is heard. The last test shows that, and is expected to fail.
Such a mirror sees just what a sound one sees whose other 39 upstreams are dead, and that one must serve. So no rule can mend one case and keep the other.
The cure of [S14](S14-members-take-back.md) does not reach it: that goes by which rounds are due, and here the clock is wrong too. Nor does waiting for a new round, since the liar can replay old ones by the slow clock.

**Cost.** A server that restarts with no source in reach gives 503 for `latest` and for streams at once. A mirror with a silent upstream gives it for its first 2 s. A member that restarts may need up to a period more before it names the latest round.

**Runs.** The first four tests fail without their fixes. The scenes `slow-clock` and `fast-clock` and their controls are sound.

A second tester set a slow clock right after the start, and started an emptied member before the genesis by its clock. Both took rounds back, and are fixed: [AS2](AS2-clock-set-right.md) and [AS3](AS3-before-round-1.md). Ten members that restarted with no readers were healthy within 2 s.

A second tester checked the argument for what is left, and found it sound. An honest upstream that fails at once ends its wait too, so the case can begin sooner than 2 s.
