# ZH1: `keys destroy` told a leaver to wait for keys that could never get a seat

**State:** fixed. **Found by:** a review. **Test:** `TestALeaverWithUnusedKeysIsNotToldToWaitForThem`

**How it showed.** A member that had left still held the keys of a renewal that never came into force. `keys destroy` said to wait until the member ran with keys in force, so its old backups stayed for good.

**Cause.** `doctor.CheckEarlierKeysSpent` had one refusal, for keys with no seat and for a member that is not ready.

**Fix.** Keys with no seat get their own refusal, which names the runbook's step: delete the unused ones. The command does not do that itself, since a stale lineage looks the same.

**Cost.** None.
