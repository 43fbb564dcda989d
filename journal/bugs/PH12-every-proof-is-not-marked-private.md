# PH12: A file with every private name was named like the one to publish

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/given.test.js`

**How it showed.** "Save every proof of entry" gave `NAME-proofs-of-entry.jsonl`, beside the public `NAME-proofs.json`.

**Cause.** Only the list had been thought of as private.

**Fix.** Its name ends in `keep-private`.
