# X4: A table's folder that could not be made stopped every start

**State:** fixed. **Found by:** a tester. **Test:** `TestAStoreWorksThoughTheFolderOfATableCannotBeMade`

**How it showed.** A mirror's folder of shares was a link to a disk that was gone. It ended six times in 12 s, where it had used a spare folder before the fix for [BS1](BS1-read-error-hides-a-write.md).

**Cause.** A write went on to its next place only if a file could not be opened, and not if its folder could not be made.

**Fix.** It goes on in that case too. Once the folder exists, a failure still stops the store, since it may be that of a sync. That costs nothing.

**What was run.** The test was seen to fail without the fix. On real processes the case failed once before the fix, and passed once each after it, before BS1's fix, and with no link.
