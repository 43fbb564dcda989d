# TO3: A damaged first line lost tickets, though a backup beside it had that line

**State:** fixed. **Found by:** a tester. **Test:** `TestADamagedHeadIsTakenFromAnotherCopy`; `js/test/folder.test.js`

**How it showed.** One bit flipped in the head of a file with ten draws. A backup with five lay beside it. The office registered those five, and the others were withheld for good.

**Cause.** A file with a damaged head gave no draws, so the join of [XO2](XO2-shortened-file-retired.md) had nothing to fill.

**Fix.** In both languages, a file that gives no draws is read again under the head of each other copy. The draws' checks and the batch's ID show whether that head is right.

**Cost.** All copies of a batch are in memory while it is read.
