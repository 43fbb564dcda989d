# LD2: A stopped resume stalled its member, or wrote over a record that the member had rebuilt

**State:** fixed. **Found by:** a review. **Test:** `TestAStoppedResumeNeitherStallsItsMemberNorUndoesItsWrites`

**How it showed.** A resume was held between its look at the record's file and its write. A member that then noted a height waited for as long as the resume did.
One that rebuilt or discarded its record went on, and the resume later put its own record in that place, though that was for an earlier height.

**Cause.** After [AX6](AX6-resume-races-its-member.md), only one of the member's writes took the lock, and that one waited without end.

**Fix.** The member also takes the lock to rebuild or discard a record, that of keys which wait for their seat included. A resume writes its record to a draft before it asks for the lock, and then only renames that.
A member that has waited 2 s removes the lock's file and all drafts, and takes a new lock. The old holder has then either renamed its draft, or never can. So no timing decides what is safe.

**Cost.** A member stands still for 2 s, once, beside a stopped resume. That resume fails, and says so. One that is killed may leave a small file `signing.record.resume-…`, which nothing reads.
If the lock's file is too damaged to open, both still write without it.

**What was run.** All four cases of the test fail without the fix, and pass with it. It was not played on real processes.

A tester held a real resume for 15 s at its rename. Held before it, the resume was cancelled, and held after it, its record was taken up. The chain went on each time.
