# UA2: Read errors during a start left a store empty after its disk had recovered

**State:** fixed. **Found by:** a tester. **Test:** `TestNoReadErrorCostsTheTipOrTheLineageEvenBesideAnOldFolder`, `TestRecordsThatAStartCouldNotReadComeBackWithTheirDisk`, `TestOneUnreadableCopyOfATipStopsNoStart`

**How it showed.** Four members and a mirror restarted, and for 3 s every read of their stores failed. All started at height 1. Minutes later none served round 1, and no round came.
One more restart cured it. In a milder case, the claims of 31 heights were called lost for 2.5 minutes.

**Cause.** The fix of [E4](E4-read-errors-outlast.md) reads again only the records that are known to be damaged. A start knows of those that an index names, and it finds the rest by reading them.
If that failed, they were neither held nor damaged, and lay beyond the scrub's end. A tip that could not be read counted as lost, and was not used when it could be read again.

**It could also lose data.** In a trial on the tests' disk, a member's store with its tip at height 11 started in that state, and was given the block at height 1, as a peer that lags might do.
That replaced all four copies of the tip. The indexes were replaced too, but the next start found every other record from the files.

**Fix.** A member does not start if it has no sound copy of its tip, and both copies in one of its two stores give read errors. Its supervisor starts it again.
One unreadable file is never enough for that, and nor is a file that is missing, short or wrong.
Also, a store notes each zone in which its start met a read error, and reads it again every 5 s until the errors end.

**Cost.** A member with no sound copy, and two that stay unreadable, needs its operator. [The runbook](../../docs/RUNBOOK.md#history-is-damaged-on-one-server) says what to do.
A zone with a sector that stays unreadable is read every 5 s.

**Limits.** A mirror still starts without a tip that it cannot read, and fetches one from the members. If a start can neither read a table's index nor open its files, it knows of no zone to read again.
Those records are then fetched from other servers, or found by the next start.

**What was run.** The first two tests fail without the fix, and the third guards the fix itself. The tester's script ran once with every file unreadable, twice with readable indexes, and once with only the claims unreadable.
In the first three, every member ended, and was started again. Each time, all servers were whole within 3 s of their disks.

A second tester's cluster recovered unaided from read errors on every file but the tips, and on the second copy's tips beside old data folders. Errors on the lineage still halted it, which was [UL1](UL1-unreadable-lineage-at-start.md). By
reading, an old tip in the data folder passes the check beside a newer one that cannot be read, and could replace it. One try did not show that.

The first version took any lasting fault of a file for a read error, such as a loop of links. `TestOfAllItsFilesOnlyAnUnreadableSeedStopsAMember` failed on that. Only I/O errors count now.

**Later.** This fix accepted any readable copy, however old, and so could still lose data. [One rule for every file](../unreadable-files.md) has replaced it.
