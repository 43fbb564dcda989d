# X6: A read error, just as a round was added, erased up to 63 earlier rounds

**State:** fixed. **Found by:** a tester. **Test:** `TestAFailedReadAsARoundIsAddedCostsNoEarlierRound`, `TestReadsThatFailForAWhileCostNoRoundAndHoldUpNone`

**How it showed.** [BS1](BS1-read-error-hides-a-write.md) said that no rule could mend this. In the test, a sector of openings fails to be read as the tenth round is added, and the nine before it are written over with zeros.

**Cause.** The write took the rest of its sector from the disk alone, though the last write to that sector is still in memory, as the value of a redo file.

**Fix.** Every write of openings takes what the read has lost from there, and writes it with the new round. Those rounds are then read back like any repair, and the new one does not wait for that.
A write that fills a hole in an older sector has no such copy, so its unreadable neighbours still become holes, and are fetched again.

**A first fix was not enough,** as a review found. It kept only the rounds that the write itself had found damaged. If a reader had met the error first, or it lasted for a second write, they were blanked all the same.
It also kept the new round from the readers while its neighbours could not be read back.

**Cost.** While a sector cannot be read, each round that is added to it costs one more sync and read.

**What was run.** Both tests were seen to fail without their fixes, for a member and a mirror. The case was not played on real processes.

A second tester read it for a stale or foreign record that the redo files could bring back, and found none.
