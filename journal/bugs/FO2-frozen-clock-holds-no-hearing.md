# FO2: A server that woke with its clock unmoved held no hearing

**State:** fixed. **Found by:** a review. **Test:** `TestAMirrorThatWakesWithItsClockUnmovedHearsEveryLineage`, `TestAHearingThatIsUnderWayDoesNotCountForALaterAnswer`, `TestAMemberThatWakesWithItsClockUnmovedHearsItsPeers`, `TestAMemberThatWakesWithItsClockUnmovedHearsItsPeersBeforeItTakesAnAgreedBlock`, `TestAnAgreedBlockNeedsAHearingUnlessMoreThanCanColludeSignOverOlderLinks`, `TestWhatIsFalseOrOldCostsAMemberNoHearing`

**How it showed.** In a test, a mirror heard nothing while its committee retired, and its clock stood still, as that of a frozen virtual machine can. It then served a thief's round, beside an honest upstream 100 ms away.
A member stored a thief's block likewise. The review had suspected the 30 s for which a hearing lasts ([RL1](RL1-hearing-by-a-fast-clock.md)), but a server that is frozen while its blocks are current needs no halt at all.

**Cause.** Only the clock said that blocks had run out, and so that a hearing was needed ([AQ1](AQ1-paused-mirror-takes-a-fork.md)).

**Fix** (`fetch.NewHearings.Run`). A mirror checks no new block, seal or handover until a hearing has ended that began after that answer came. Answers that wait together share one hearing.
If it has checked a thief's round before then, it ends with the conflict, and has stored nothing. Seals that fill a hole still go by the clock, or a refill would wait for a hearing with each batch.

**Cost.** No format has changed. Each block costs about two requests to every upstream. Beside a silent upstream, a seal and a block each wait for one or two seconds.
That delays stamps, and the rounds of a backlog, but no round that is sealed ahead. An upstream that gives no lineage from some block on, until its committee's keys are stolen, can end the mirror, which is [SE1](SE1-absent-upstream-ends-a-mirror.md).

**Members** follow the same rule for all that they fetch or are given (`member.Services.newHearings`). They first see that its certificate is valid and new, or colluders could keep them calling.
That is not enough, since thieves of a quorum's keys can take over a member's links, and hold a whole agreement with it. A hearing before every agreed block would be 14,280 handshakes a block at 120 members.
But stolen keys do not open a connection that is already up, so the thieves must make new links. An agreed block therefore needs no hearing if more than f peers have signed it over links that are older than the last hearing
(`member.Services.settleAgreed`). One of those is honest. At 120 members a certificate has over f honest signers, so colluders cannot force hearings by making their own links anew.

A hearing that ends with all but f answers was not needed. It would also be weaker, since it would not wait for the one honest peer beside many thieves.

That costs every member one call to each peer at its first block after a start, and after most of its links have been made anew. A member that fetches a new block pays the same, and more calls for a handover.
Beside a silent peer each hearing takes a second. The heights of a recovery from a halt are agreed over old links, and wait for none.

**What it does not reach.** If every honest source is down or slow during the hearing, that is [J9](J9-empty-mirror-first-lineage.md). The clock was trusted in one more place, which was [UH1](UH1-frozen-clock-keeps-a-committee-in-office.md).

**Run.** Without the fix, the mirror whose blocks were current served the forged round. The one in a halt ended with the conflict, so the test shows no forgery for that case. No virtual machine was frozen.

A second tester woke three real mirrors with their clocks unmoved. They stored nothing, and ended. Beside a silent upstream, a mirror was at most one round late across a true handover. The fix caused [SE1](SE1-absent-upstream-ends-a-mirror.md), and was kept, since a forged round is worse than a mirror that ends.

The members' rule was not played on real processes with a thief, nor measured at 120 members. With it, `halt` and `pause` passed at 7 members, and `backlog` passed twice on free cores, and failed twice on cores that other work filled.
In one of the passes, the member that returned held two hearings of a second each, and those that had stayed up held none after their start. `handover-wipe` failed three times and `handover-amnesia` once, each with a late block,
while builds or other clusters filled their cores. In its last run, `handover-wipe` went through four handovers on time before that began. An emptied member there waited about 4 s for three hearings, where it had held only the first.

A reviewer woke a paused real member, with blocks in hand, beside three thieves of old keys. It kept the true handover in two runs of two, and without the fix it followed the fork in one of two. Four members with the fix and three without
it went through two handovers together.

On cores with room, and with the other fixes merged, `handover-wipe`, `handover-amnesia`, `renew-all`, `backlog` and `halt` each passed at the first try.
