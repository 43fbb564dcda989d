# FA1: The yearly renewal took an empty key file for equal to its backup

**State:** fixed. **Found by:** a tester. **Test:** `TestNoBackupIsDestroyedThatMayBeNeeded`

**How it showed.** A new `secret.key` was cut to no bytes while its member ran. The runbook's last step succeeded: it saved the empty file, and shredded the only sound copy.

**Cause.** The fix for [F1](F1-renewal-shreds-the-sound-key.md) counted the different lines in the file and its backups, and an empty file adds none.

**Fix.** Each backup that holds the file is compared with it byte by byte. A review found that this first fix passed if no backup could be compared, as when one was cut short, or named the file `./keys/…`.
So every backup must now be readable, and at least one must hold the file.

**Cost.** An operator with a damaged backup, or one of another form, must compare and destroy it by hand.

**Runs.** Both tests fail without their fixes. With real programs, the step now stops and keeps the old backup. With a sound file it succeeds, and the member comes back from the new backup.

A second tester read the step for another way to destroy the only sound copy of seated keys, and found none.
