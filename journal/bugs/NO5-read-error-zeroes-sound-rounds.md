# NO5: During a passing read error, a repair wrote zeros over sound rounds

**State:** fixed. **Found by:** a tester. **Test:** `TestARepairDuringReadErrorsBlanksNoSoundRound`

**How it showed.** Reads of a file of openings failed for a while, and the only source had just the first rounds of a sector. After `restore`, or a mirror's own repair, rounds 76 to 127 were gone from their last copy.

**Cause.** Openings share sectors, which are written whole. Neighbours that could not be read, and were not fetched, became zeros. [X6](X6-read-error-blanks-rounds.md) had mended that only for the sector that was last written.

**Fix** (`internal/store/unseen.go`). A write replaces a sector that gave an error only if it fills every slot, or repeats this process's last write there. Otherwise it goes to a spare file, and reads look in both.
That holds for a start's replay of the redo file too, and for a file that did not open for the read.

To write nothing until the whole sector is at hand was weighed. It would refuse rounds that a source does have, and hold up new ones.

**Cost.** No format has changed, since earlier releases read spares too. A dead sector that was mended so stays dead, and goes on counting read errors. If all four places of a file fail to be read, the server ends, where it used to write on.
