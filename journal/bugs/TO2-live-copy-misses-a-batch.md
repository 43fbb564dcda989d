# TO2: A copy of a running office lacked a whole batch

**State:** fixed. **Found by:** a tester. **Test:** `TestASlowCopyHasEveryEarlierBatch`, `TestASpareGoesOnlyLongAfterItsBatchIsRetired`; `js/test/folder.test.js`

**How it showed.** `tar` listed `done`, a batch got its stamp, and `tar` then listed `waiting`. An office in the copy denied all five tickets, which were sold before the copy began.

**Cause.** The office renamed a batch's only file, so a walk of the folder could see it under neither name.

**Fix.** In both languages, a batch's file gets a hard link in `spare` before its first ticket leaves, or when an office takes it up. At the stamp it is copied to `done`.
The spare goes a week later, and only if the retired copy has all of its bytes.

A link in `done` from the start would be simpler. But backups would then hold short files under that name, and restoring one would destroy the whole file. For the same reason the retired file is a copy, and no link.

**Cost.** A week's batches are on the disk twice. Each is written once more, after its results are released. A copy that takes over a week can still miss a batch, and so can one on a file system with no hard links, where the office warns.
