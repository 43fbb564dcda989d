# XO2: An office retired a file that was shorter than its batch, and did not join two copies

**State:** partly fixed. **Found by:** a tester. **Test:** `TestAnOldCopyOverARunningOfficesFileLosesNothing`, `TestTheStampDecidesAmongCopiesOfABatch`; `js/test/ticket.test.js`; `TestARestoreOverAStoppedOfficeKeepsItsLastSales`, which is expected to fail

**How it showed.** An older copy was put over a running office's open file. The office registered all ten draws from memory, and retired the file of five, so after a restart none had a receipt.
Nor had any when one line was damaged, though a short backup beside it held that line.

**Cause.** After [DT1](DT1-stale-copy-replaces-batch.md) the office still trusted a file that it had written itself, and tried each copy only alone.

**Fix.** In both languages, a file that is shorter than what was saved is written again from memory: at the cut, at the stamp and on closing. A damaged copy's lost draws are filled from the others.

**Cost.** Two more `stat` calls for each batch.

An old copy over a file in `done` loses nothing either, since [the spare](TO2-live-copy-misses-a-batch.md) now stays for good.

**What is left.** A backup is taken while a batch sells, the office stops before that batch has its stamp, and the backup is then restored over the folder. That overwrites both names of the batch, and no process holds its later sales.
Any file that grows can be set back so, however many copies it has. Only a new file for each write would be safe. That is up to one for each ticket, with a flush of the folder each time, in a format that `bd7d54a` cannot read. It was not built.
