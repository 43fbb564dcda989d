# TO2: A copy of a running office lacked a whole batch

**State:** fixed. **Found by:** a tester. **Test:** `TestASlowCopyHasEveryEarlierBatch`, `TestABatchOutlivesItsRetiredFileAtAnyAge`, `TestASpareNeedsNoLink`; `js/test/folder.test.js`

**How it showed.** `tar` listed `done`, a batch got its stamp, and `tar` then listed `waiting`. An office in the copy denied all five tickets, which were sold before the copy began.

**Cause.** The office renamed a batch's only file, so a walk of the folder could see it under neither name.

**Fix.** In both languages, a batch's file gets a hard link in `spare` before its first ticket leaves, or when an office takes it up. At the stamp it is copied to `done`.
Where there are no hard links, the spare is a second file, which gets each write too. It stays for good. At first it went after a week, so that a slower copy could still miss a batch.

A link in `done` from the start would be simpler. But backups would then hold short files under that name, and restoring one would destroy the whole file. For the same reason the retired file is a copy, and no link.

**Cost.** Every batch is on the disk twice, and a start lists both folders. Each is written once more, after its results are released. Each write has three more `stat` calls, and with no hard links a second flush.
