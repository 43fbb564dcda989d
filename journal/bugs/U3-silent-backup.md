# U3: The guide's lines for a backup failed without a word

**State:** fixed. **Found by:** a review. **Test:** `TestABackupHoldsTheKeysOrFails`

**How it showed.** With a `BACKUP` that exists, the lines made no backup and printed nothing. Only their exit status told, which nobody sees after pasting them. The lines for the yearly renewal and for leaving had the same flaw.

**Cause.** They are guarded by `test`, which is silent.

**Fix.** All three end by saying that they have failed, and what they need. That costs nothing.

**What was run.** The test pastes them into a shell, and now fails if they fail in silence. It was seen to fail with the old lines.

A second tester read the lines and their test, and found no fault.
