# LD1: A start acted on files that a power cut could still take back

**State:** fixed. **Found by:** a review. **Test:** `TestWhatAStartHasReadOutlastsAPowerCut`

**How it showed.** On a real ext4 volume, a new signing record was renamed into place and its folder was not synced, which is what a kill at that moment leaves.
Agreement then started on it, the power was cut, and the older record was back. A member that had sent that record's vote again, or answered from it as a witness, would then be one with an old disk.
The same happened to the keys of a renewal, the work on a height, evidence, and the marks beside a store. No second signature was played.

**How far it reached.** A start opens the store first, which syncs its own folder, and on ext4 the sync of one folder saves the names in all. So by our reading a member whose key folder lay on one ext4 volume was safe, by luck.
It took another file system, or `keys/renewed` or `keys/pending` on a disk of its own. The lead was false for the store's tables, the lineage and the claims:
the store syncs them as it opens, which `TestAPowerCutAfterAKillLosesNothingThatCouldBeSeen` guards.

**Cause.** Outside the store, each writer synced, and each reader trusted that the writer had got so far.

**Fix.** `durable.Flush` syncs a file and every folder above it, and each of those readers calls it before it acts. So do a member that leaves a resumed record in place,
and the commands that find an organiser's key, a plan or a draft from an earlier run.

**Cost.** Some tens of syncs at a start, and a few at a handover. Their time was not measured. A sync that fails, even of a folder above, ends the start.

**What was run.** All five cases of the test fail without the fix, and pass with it. It needs root and loop devices, and is skipped without them.
The calls for a resumed record and in the commands have no test with a power cut.

A second review found no order of events that loses a record which was relied on.

A second tester started a real mirror below a read-only mount, below a folder that it could not list, and through a link, and it served each time. EIO or EROFS injected into the sync of a folder above ended the start, and EINVAL did not. No power was cut.
