# FO2: A server that woke with its clock unmoved held no hearing

**State:** fixed in part. **Found by:** a review. **Test:** `TestAMirrorThatWakesWithItsClockUnmovedHearsEveryLineage`, `TestAHearingThatIsUnderWayDoesNotCountForALaterAnswer`, and, expected to fail, `TestAMemberThatWakesWithItsClockUnmovedHearsItsPeers`

**How it showed.** In a test, a mirror heard nothing while its committee retired, and its clock stood still, as that of a frozen virtual machine can. It then served a thief's round, beside an honest upstream 100 ms away.
A member stored a thief's block likewise. The review had suspected the 30 s for which a hearing lasts ([RL1](RL1-hearing-by-a-fast-clock.md)), but a server that is frozen while its blocks are current needs no halt at all.

**Cause.** Only the clock said that blocks had run out, and so that a hearing was needed ([AQ1](AQ1-paused-mirror-takes-a-fork.md)).

**Fix** (`mirror.newHearings.run`). A mirror checks no new block, seal or handover until a hearing has ended that began after that answer came. Answers that wait together share one hearing.
If it has checked a thief's round before then, it ends with the conflict, and has stored nothing. Seals that fill a hole still go by the clock, or a refill would wait for a hearing with each batch.

**Cost.** No format has changed. Each block costs about two requests to every upstream. Beside a silent upstream, a seal and a block each wait for one or two seconds.
That delays stamps, and the rounds of a backlog, but no round that is sealed ahead. An upstream that gives no lineage from some block on, until its committee's keys are stolen, can end the mirror, which is [SE1](SE1-absent-upstream-ends-a-mirror.md).

**What is left.** The rule was not built for members. Nothing tells a member that it was frozen, so it would have to call every peer for every block, since thieves can take over its links.
That is 14,280 handshakes a block at 120 members (calculated), and beside a silent peer a second for each height of the recovery from a halt. A hearing that ends with all but f answers might avoid that second, and has not been tried.
Once its clock is set right, such a member's blocks have run out. It then compares its lineage, and ends if more than f contradict it.

**Run.** Without the fix, the mirror whose blocks were current served the forged round. The one in a halt ended with the conflict, so the test shows no forgery for that case. No virtual machine was frozen.

A second tester woke three real mirrors with their clocks unmoved. They stored nothing, and ended. Beside a silent upstream, a mirror was at most one round late across a true handover. The fix caused [SE1](SE1-absent-upstream-ends-a-mirror.md), and was kept, since a forged round is worse than a mirror that ends.
