# AQ1: A mirror that had been paused took a forged history, beside a prompt honest upstream

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatWakesHearsEveryLineageBeforeItStoresAnything`, `TestAMirrorThatWakesBetweenTwoLineagesEnds`, `TestAMemberThatWasCutOffEndsOnceHonestPeersContradictIt`, `TestARunningMemberHearsItsPeersBeforeItTakesAHandover`, `TestWhatARunningMemberTakesOnceItsBlocksHaveRunOutIsCompared`, `TestARunningMemberHearsItsPeersBeforeItTakesABlock`, `TestARunningMemberHearsItsPeersBeforeItTakesAServersBlock`, `TestAComparisonTakesNoHandoverBeforeAHearing`, `TestNoAgreedBlockIsStoredIfTheHearingShowsThatItsCommitteeHasRetired`

**How it showed.** Real mirrors were paused while their committee retired. Each had an honest upstream 50 ms away, and a thief of the retired keys. When they woke, six of six served
the thief's rounds, and a restart did not cure the one that was tried. A mirror that was stopped for the same time, and started again, served the true rounds.

**Cause.** The defence of [J9](J9-empty-mirror-first-lineage.md) ran only at a start. But blocks also run out under a process that is paused or cut off.

**Fix** (`mirror.settleLineage`). Before a mirror checks a certificate from an upstream, it looks whether its blocks have run out. If they have, it first hears every lineage, just as at a start, unless it did so within the last 30 s.

**Cost.** Once a halt has used up the sealed rounds, a mirror asks every upstream for its lineage twice a minute. If one is silent, seals and blocks wait for up to a second each time.
An upstream that is silent then, and stays so until its committee's keys are stolen, can end the mirror once, like one that was silent at its start.

**Members** had the same fault, and kept the fork however many honest peers they heard later. A running member whose blocks have run out now hears every lineage before it takes anything that rests on a certificate, unless it did so within 30 s.
It also doubts its lineage when its blocks run out, and after each block or handover that it takes then. It calls everybody, and ends for good once more than f contradict it (`member.Services.guardLineage`).
So in a halt that uses up the sealed rounds, every member calls every other once, and again every 10 s while it catches up. A silent peer is called every 5 s while the doubt lasts. That was not measured at 120 members.

At first only a peer's handover waited for that hearing, so a thief could still be the first to give blocks. Now every way into the store waits (`member.Services.settleAgain`):
the answers of peers and of `restore-from` servers, a leaver's calls, the comparison itself, and the member's own agreement, which thieves of a quorum's keys can play alone.
Agreement waits only when its block is certified, so votes and signatures are not held up. It then stores no block below the height of a known handover (`agree.isOverruled`).
Such a block is fetched, and proved by the one after it ([QA2](QA2-mirror-fills-a-forged-past.md)). A hearing that is cut short by a stop now stores nothing.

That costs the recovery from a long halt one call to every peer twice a minute, and a second each time if one is silent. No answer is needed, so agreement goes on with f down.

**What it does not reach.** If every honest source is down or slow during the hearing, that is [J9](J9-empty-mirror-first-lineage.md).

**Run.** With the fix, the tester's three paused mirrors served the true rounds. Both tests of the mirror fail without it. The member's three tests fail with `guardLineage` cut back to one confirmation at the start.
Each of the last four tests fails without its own wait. The member's case was not played on real processes.

A second tester woke a real member beside a thief. It stored nothing in four runs of four, and ended with the conflict. Without the thief it went on. Beside a silent peer, members were on time 15 s after a halt of 80 s.
