# D5: Sound files of version 2 were called damaged or lost

**State:** fixed. **Found by:** a tester. **Test:** `TestTheSigningRecordOfVersion2StopsAMemberBeforeItChangesAnything`, `TestScripts`

**How it showed.** `audit --dir` called a sound folder of version 2 damaged. Members started on its signing records, called them lost, and asked for resumes.

**Cause.** `audit` did not look at the folder's format. The record's checksum had changed together with its version, so it was found damaged before its version was read.

**Fix.** `audit` checks the format, and the old checksum is known. A member reads the version of its records before it opens any store, so it refuses with nothing changed. This costs nothing.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `old-format` passed once, as did the control.
A second tester read the change, and found no way to break it.
