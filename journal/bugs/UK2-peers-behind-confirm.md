# UK2: Peers that were behind confirmed a forged removal

**State:** fixed. **Found by:** a review, and a tester. **Test:** `TestPeersThatAreBehindDoNotConfirmARemoval`

**How it showed.** In a test, two thieves showed a member of seven its removal, and its honest peers knew of no handover yet, as when they too have come back on old folders. It had no doubt, and would have erased its true keys (P19).

**Cause.** A hearing and a comparison counted every peer that did not contradict the member. Only the witnesses of [KK1](KK1-stale-list-keeps-keys.md) had to show the handover, and they are asked only during a doubt.

**Fix** (`member.Services.readLineage`). A peer agrees only once it has shown the newest handover. A comparison calls the others again until they have caught up, and so also learns if they then contradict the member.

**Cost.** A doubt lasts until enough peers have caught up, and each that is behind is called about every 5 s meanwhile. Witnesses still let the keys go. No format changed.

**What was run.** The test fails without the fix, for the hearing and for the comparison. The case was not played on real processes.

A tester showed this on real processes, with an honest peer on an empty folder. Played again by a second tester, that case kept the keys, also over a restart.
