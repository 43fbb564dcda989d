# OT11: Under a strict umask, the member could not read its genesis

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/collector.txt`

**How it showed.** The member ended with `genesis.json: permission denied`.

**Cause.** `genesis` left the files' mode to root's umask.

**Fix.** It sets the mode, as `setup` does.

**Cost.** None.
