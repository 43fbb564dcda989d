# X6: A read error, just as a round was added, erased up to 63 earlier rounds

**State:** fixed. **Found by:** a tester. **Test:** `TestAFailedReadAsARoundIsAddedCostsNoEarlierRound`

**How it showed.** [BS1](BS1-read-error-hides-a-write.md) said that no rule could mend this. In the test, a sector of openings fails to be read as the tenth round is added, and the nine before it are written over with zeros.

**Cause.** The write took the rest of its sector from the disk alone, though the last write to that sector is still in memory, as the value of a redo file.

**Fix.** What the read has lost is taken from there, written with the new round, and read back like any repair. That costs nothing.
A write that fills a hole in an older sector has no such copy, so its unreadable neighbours still become holes, and are fetched again.

**What was run.** The test was seen to fail without the fix, for a member and a mirror. The case was not played on real processes.
