# L21: A test counted a start's bytes as a round's

**State:** fixed. **Found by:** CI. **Test:** `TestOnlyTheOpeningTravelsAtTheDueTime`

**How it showed.** On busy cores, round 5 took 65 bytes and not 48. With nine processes on three cores, each failed several times, and the other 17 bytes were a page of lineage in every log that was read.

**Cause.** A mirror reads the lineage twice at its start, for its hearing and to compare. The test began to count after the first.

**Fix.** It waits for both, and counts all that it did before. It then passed 270 times in 270 under the same load. The product is unchanged.
