# O5: A member restored from a good backup said that its keys were replaced

**State:** fixed. **Found by:** a tester. **Test:** `TestRenewedKeysOnAnEmptyDiskAreNotCalledReplaced`

**How it showed.** In the first form of the fix for [C4](C4-alarm-ends.md), which was never released. Renewed keys were restored on a new machine while nobody could tell it the lineage, and it said that its operator key might be stolen.

**Cause.** It took the genesis, which was all that it knew, for the newest committee.

**Fix.** Unused keys raise the alarm only beside a store that holds rounds, as that of a robbed member does.

**Cost.** A data folder from before the renewal, restored beside the renewed keys, still gives the false alarm until the member has learned the lineage.

**What was run.** The test was seen to fail without the fix. The tester's script passed once, and so did `stolen-seat` again.
A second tester read the change, and found no way to break it.
