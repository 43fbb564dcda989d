# UK6: An audit passed a folder with a forged opening in a file of a huge number

**State:** fixed. **Found by:** a review. **Test:** `TestAFolderIsNotValidIfAServerCouldFindAForgeryInIt`

**How it showed.** In a test, a folder held an opening for round 2^62, and an old copy of the index that named its zone. `audit --dir` called the folder valid. Once the newer copies of the index were gone, a store opened on it took that round for its newest.

**Cause.** The list of a table's files leaves out numbers of 2^62 or more, and the audit went by that list. But a start reads any zone that its index names. Such files of seals were refused already.

**Fix** (`store.Store.surveyOpeningFiles`). The audit refuses a folder with such a file of openings.

**Cost.** None, since no server writes one.

**What was run.** The test's new case fails without the fix.

A second tester saw the real `audit` refuse such a folder.
