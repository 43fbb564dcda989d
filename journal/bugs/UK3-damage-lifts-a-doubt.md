# UK3: A damaged disk lifted the doubt that keeps keys

**State:** fixed. **Found by:** a review. **Test:** `TestDamageToTheMarksLiftsNoDoubt`

**How it showed.** In a test, neither copy of the mark `unconfirmed` could be written or looked up. The member went on, and would have erased its keys for a removal that nobody had witnessed (P19).

**Cause.** `member.Services.setMark` bore damage in each place, and so also in both. And a mark that could not be looked up counted as absent.

**Fix.** A member that can write neither copy ends with the error. If it cannot tell whether a mark is there, its keys wait for witnesses (`member.Services.mayBeInDoubt`).

**Cost.** A member whose two folders both refuse a new file ends at its next doubt.

**What was run.** The test fails without the fix. It puts files in place of the folders. No real I/O error was played.

A reviewer read the fix and found no hole, but did not play it on real processes.
