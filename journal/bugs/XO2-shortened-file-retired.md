# XO2: An office retired a file that was shorter than its batch, and did not join two copies

**State:** fixed. **Found by:** a tester. **Test:** `TestAnOldCopyOverARunningOfficesFileLosesNothing`, `TestTheStampDecidesAmongCopiesOfABatch`; `js/test/ticket.test.js`

**How it showed.** An older copy was put over a running office's open file. The office registered all ten draws from memory, and retired the file of five, so after a restart none had a receipt.
Nor had any when one line was damaged, though a short backup beside it held that line.

**Cause.** After [DT1](DT1-stale-copy-replaces-batch.md) the office still trusted a file that it had written itself, and tried each copy only alone.

**Fix.** In both languages, a file that is shorter than what was saved is written again from memory: at the cut, at the stamp and on closing. A damaged copy's lost draws are filled from the others.

**Cost.** Two more `stat` calls for each batch. An old copy that is put over a file in `done`, or just before a kill, still destroys what it replaces.
