# AX6: A resume could end its member, and be lost, if another operator resumed at the same moment

**State:** fixed. **Found by:** a tester. **Test:** `TestAResumeAndItsMemberMayWriteAtTheSameMoment`

**How it showed.** In one run of `TestEveryRecordIsLost`, two operators resumed together. One member ended with `saving the signing record: rename … no such file or directory`, and its resumed record was gone.

**Cause.** A member without a record writes over the record's file whenever it witnesses an intent, such as that of a member which has just resumed. It and the command used the same temporary file.
And between its look at the file and its write, the command's record could arrive, and be written over.

**Fix.** The command has a temporary file of its own, and both hold a lock on `signing.record.lock` from their look until their write. What either writes is as before.

**Cost.** A member that has been without a record has that empty file beside its keys. A member with a record takes no lock.

**What was run.** The test failed in each of four runs without the fix, and passed ten with it. On real processes the bug showed only that once.
