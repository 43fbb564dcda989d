# AQ1: A mirror that had been paused took a forged history, beside a prompt honest upstream

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMirrorThatWakesHearsEveryLineageBeforeItStoresAnything`, `TestAMirrorThatWakesBetweenTwoLineagesEnds`, and, expected to fail, `TestAMemberThatWasCutOffEndsOnceHonestPeersContradictIt`

**How it showed.** Real mirrors were paused while their committee retired. Each had an honest upstream 50 ms away, and a thief of the retired keys. When they woke, six of six served
the thief's rounds, and a restart did not cure the one that was tried. A mirror that was stopped for the same time, and started again, served the true rounds.

**Cause.** The defence of [J9](J9-empty-mirror-first-lineage.md) ran only at a start. But blocks also run out under a process that is paused or cut off.

**Fix** (`mirror.settleLineage`). Before a mirror checks a certificate from an upstream, it looks whether its blocks have run out. If they have, it first hears every lineage, just as at a start, unless it did so within the last 30 s.

**Cost.** Once a halt has used up the sealed rounds, a mirror asks every upstream for its lineage twice a minute. If one is silent, seals and blocks wait for up to a second each time.
An upstream that is silent then, and stays so until its committee's keys are stolen, can end the mirror once, like one that was silent at its start.

**What is left.** A member still settles its lineage only at a start. If it is paused or cut off while its committee retires, and the thief reaches it first, it keeps the fork however many honest peers it hears later.
The last test shows that. In the one run on real processes, the honest peers came first. No fix was tried: a member also takes blocks and handovers through agreement, and all members would call each other in every halt.

**Run.** With the fix, the tester's three paused mirrors served the true rounds. Both tests of the mirror fail without it.
