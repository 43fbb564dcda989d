# UL1: Read errors on the lineage at a start of all halted the beacon

**State:** fixed. **Found by:** a tester. **Test:** `TestNoReadErrorCostsTheTipOrTheLineageEvenBesideAnOldFolder`

**How it showed.** After a handover, four real members and a mirror restarted, and for 3 s every read of their lineage files failed. The beacon stayed halted until they were restarted again, in two runs of two (P24). Nothing was lost.

**Cause.** The fix of [UA2](UA2-read-errors-at-a-start.md) looked only at the tip's files. But a tip is also hidden while the lineage that it rests on is missing, and no peer had that to give.

**Fix** (`store.checkTipReadable`). A member also does not start if its tip is hidden, it has no sound copy of the lineage, and both copies in one store give read errors. Its supervisor starts it again.

**Cost.** If those errors last, the member needs its operator, as in UA2.

**What was run.** The test fails without the fix, and passes with it. The tester's script was played again once. Every member ended and was started again, and all were whole 12 s after their disks.

A reviewer read the fix, but did not play it. By reading, an older lineage that is readable in one folder passes the check beside a newer one that cannot be read in the other, and the tip then stays hidden until a restart.

**Later.** This fix accepted any readable copy, however old, and so could still lose data. [One rule for every file](../unreadable-files.md) has replaced it.
