# K3: One failed listing of the heights folder ended a running member

**State:** fixed. **Found by:** a tester. **Test:** `TestAFolderThatCannotBeListedDoesNotFailAPrune`

**How it showed.** One injected read error on `keys/pending/heights` ended the member at its next height, though no write had failed.

**Cause.** `heightdir.Dir.Prune` passed over damage in removing a folder, but not in listing them.

**Fix.** It passes over both. What is left is removed at a later height. This costs nothing.

**What was run.** The test was seen to fail without the fix. The tester's script passed once. Its control was not run.
A second tester read the change, and found no way to break it.
