# AX4: The doctor passed a data folder of another chain

**State:** fixed. **Found by:** a tester. **Test:** `TestADataFolderOfAnotherChainFailsTheCheck`

**How it showed.** `doctor` and `doctor mirror` called such a folder `ok`, and the member then refused to start on it.

**Cause.** They checked the folder's format, and not whose it was.

**Fix.** They make the store's own check, which takes no lock and writes nothing.

**What was run.** The test was seen to fail without the fix. On real processes both doctors now fail on another chain's folder, and pass their own.

For another tester, both doctors failed on another chain's folder, and passed on their own.
