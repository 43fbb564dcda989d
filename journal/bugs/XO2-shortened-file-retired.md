# XO2: An office retired a file that was shorter than its batch, and did not join two copies

**State:** fixed. **Found by:** a tester. **Test:** `TestAnOldCopyOverARunningOfficesFileLosesNothing`, `TestTheStampDecidesAmongCopiesOfABatch`; `js/test/ticket.test.js`; `TestARestoreOverAStoppedOfficeKeepsItsLastSales`, `js/test/folder.test.js` and "backup restored over the folder" in `lab/offices`

**How it showed.** An older copy was put over a running office's open file. The office registered all ten draws from memory, and retired the file of five, so after a restart none had a receipt.
Nor had any when one line was damaged, though a short backup beside it held that line.

**Cause.** After [DT1](DT1-stale-copy-replaces-batch.md) the office still trusted a file that it had written itself, and tried each copy only alone.

**Fix.** In both languages, a file that is shorter than what was saved is written again from memory: at the cut, at the stamp and on closing. A damaged copy's lost draws are filled from the others.

**Cost.** Two more `stat` calls for each batch.

An old copy over a file in `done` loses nothing either, since [the spare](TO2-live-copy-misses-a-batch.md) now stays for good.

**The second fix.** A backup was taken while a batch sold, the office stopped before its stamp, and the backup was restored over the folder. That set back both names of the batch, and no process held its later sales.
A restore reaches only the names that the backup has. So each write now also goes to a twin in `waiting`, which is renamed to end in its count of draws before the ticket leaves. Readers already took any such name for a copy of the batch, and `bd7d54a` passes over it.

| option | why not |
| --- | --- |
| A new file for each write | Up to one for each ticket, and a reader that joins them |
| A new hard link for each write | `cp` writes through the old name into the same bytes. |
| Renaming the only file | A running backup would miss the batch, and `bd7d54a` would not find it. |

**Its cost.** Each write has three flushes in place of one, and sales at the same time share them. A batch is on the disk twice before its stamp too. A running backup may say that a twin has vanished, which does no harm.

A restore that also deletes what the backup lacks, as `rsync --delete` does, replaces the folder. No file inside it can outlast that.
