# PG12: A second true file of proofs hid an entrant

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`

**How it showed.** A loser was not found once a file made with `--only-drawn` was added.

**The cause.** Only the last file was searched.

**The fix.** The salts of all files are put together.

**The cost.** None.
