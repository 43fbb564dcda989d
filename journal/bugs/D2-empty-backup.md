# D2: The backup of the keys in the guide could be empty, and succeed

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupHoldsTheKeysOrFails`

**How it showed.** With the keys folder behind a link, or elsewhere, the guide's lines exited with 0 and wrote an archive with nothing in it.

**Cause.** `find` does not follow links, a pipe hides its failure, and `tar -T -` accepts an empty list. If `secret.key` was itself a link, the archive held only the link, and the yearly renewal then destroyed the old backups.

**Fix.** The lines follow every link, and give `tar` the files as arguments, so that it fails if there are none. The same holds for the yearly renewal, and for the guard before a leaver destroys its backups.
The test pastes all three from the documents into a shell, with the keys in seven places. This costs nothing.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `backup` passed once, as did the control.
A second tester ran the lines twice with one name, and lost the first backup ([AO5](AO5-backup-over-a-backup.md)).
