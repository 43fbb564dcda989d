# UK5: A resume that could not be cancelled lost its lock all the same

**State:** fixed. **Found by:** a review. **Test:** `TestAResumeThatCannotBeCancelledKeepsItsLock`, `TestACancellingThatWasCutShortIsFinishedAtTheNextStart`

**How it showed.** In a test, a resume was stopped while it held the lock on a signing record, and its draft could not be removed. The member got the lock nevertheless.
By reading, the resume could then go on, and put its draft in place of a record with the member's later votes (P19).

**Cause.** `signstate.cancelResumes` ignored the errors of listing the folder and of removing a draft. It also removed the lock's file first, so a crash in between had the same effect.

**Fix.** The member takes the lock away by renaming its file to `signing.record.lock-taken`. While that file exists, the member removes all drafts before it asks for the lock, and removes that file last.
So the next start finishes what a crash has cut short. An error fails the signer, and so ends the member.

**What was tried first.** The drafts went before the lock's file, and once more after it. A second resume could make its draft between the two, and outlive a member that was killed just then.

**Cost.** One look-up for each write of a member that has no record. With a resume held up and a folder that refuses the removal, the member does not run until the draft can be removed.

**What was run.** Each test fails without its part of the fix. A process that only takes the lock was also held up under `strace`, given a late draft, and killed.
At its next start the draft was still there with the first fix, and gone with this one.
