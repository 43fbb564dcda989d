# E6: A member that had lost its lineage called honest members liars

**State:** fixed. **Found by:** a tester. **Test:** `TestOnlyAMemberWithATipCallsSharesOfAnotherLengthALie`

**How it showed.** After a motion had changed the number of members, one restarted without its lineage. Its `status` then showed three of four others as `lying`.

**Cause.** Commitments and shares do not name their committee. The member cut true answers by the size of the genesis committee, and took the misfit for a lie.

**Fix.** Only the newest block shows that the lineage is whole. While a server lacks that, it still refuses commitments and shares of the wrong length, but blames nobody.

**Cost.** During that time a source that does send a wrong length is only paused briefly. Wrong contents are still a lie.

**Runs.** The test fails without the fix. The tester's script, which had failed at the first restart, was sound in all six.

A second tester read the change and its tests, and found no fault, but made no run of real programs against it.
