# AS4: An old folder took a seal back after a motion had lengthened the lookahead

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatMayLackAHandoverDeniesNoBlockByTheOldLookahead`

**How it showed.** A motion raised the lookahead from 30 s to 150 s, and a mirror served the seal of epoch 179. It was started again on a folder from before the motion, with a stale server as its
upstream, and gave 404 for that seal.

**Cause.** The guard of [S1](S1-one-word.md) asks whether a block could have been begun before the start. It went by the lookahead of the newest committee that the old folder knew of.

**Fix.** While a server may lack handovers, it allows for the longest lookahead that any committee can have.

**Cost.** For as long as its lineage has no `total`, a server gives 503 in place of 404 for the next 128 blocks.

**Runs.** The test fails without the fix. With it, the script gets 503 on real processes, as its control without the motion did before.
Another tester read the fix and the change to `TestAServerOnAnOldDiskDeniesNoBlock`, and found no way round the one, and no denial that the other newly allows.
