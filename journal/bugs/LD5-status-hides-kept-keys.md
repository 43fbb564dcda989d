# LD5: The status did not show retired keys that were kept

**State:** fixed. **Found by:** a review. **Test:** `TestTheStatusShowsOldKeysForAsLongAsTheyAreKept`

**How it showed.** A member that had renewed, and kept its old keys because it doubted the handover ([AQ3](AQ3-forged-removal-erases-keys.md)), gave the same status as one that had erased them.

**Cause.** Only the log was told.

**Fix.** The report has the field `keeps_old_keys`, and the table the line `kept keys`, from the moment at which the keys would have been erased. The exit status is as before, since no round is at risk.

**Cost.** The status is public, so a thief too can see who keeps such keys. A mirror of an older release drops the field. Keys whose erasure failed are still told of only in the log.

**What was run.** The test fails without the fix, and passes with it. It was not played on real processes.
