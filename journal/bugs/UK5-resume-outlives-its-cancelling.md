# UK5: A resume that could not be cancelled lost its lock all the same

**State:** fixed. **Found by:** a review. **Test:** `TestAResumeThatCannotBeCancelledKeepsItsLock`

**How it showed.** In a test, a resume was stopped while it held the lock on a signing record, and its draft could not be removed. The member got the lock nevertheless.
By reading, the resume could then go on, and put its draft in place of a record with the member's later votes (P19).

**Cause.** `signstate.cancelResumes` ignored the errors of listing the folder and of removing a draft. It also removed the lock's file first, so a crash in between had the same effect.

**Fix.** The drafts go before the lock's file, and once more after it. An error fails the signer, and so ends the member.

**Cost.** With a resume held up and a folder that refuses the removal, the member does not run until the operator has ended that resume.

**What is left.** A second resume would have to make its draft between the two removals, and then be stopped, with the member killed at that moment too.

**What was run.** The test fails without the fix. Nothing was played on real processes.

A reviewer read the fix and found no hole, but did not play it on real processes.
