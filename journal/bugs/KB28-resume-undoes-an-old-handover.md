# KB28: A resume can undo a handover during the upgrade from a16f3d4

**State:** open. **Found by:** a review. **Test:** `TestNoResumeUndoesAHandoverThatHadNoNotice`, in the model

**How it shows.** The one height that is open when a chain leaves a16f3d4 may carry a change out with no notice. A resume there can replace that block, and its handover can then fool an empty member (P74). It has not been shown on real processes.

**What is left to try.** Refuse a resume at that height while a request is waiting. Until then, upgrade while no renewal or motion is under way.

That release also has the same disk format, so nothing refuses going back to it once a folder holds a notice. That was read, and not run.
