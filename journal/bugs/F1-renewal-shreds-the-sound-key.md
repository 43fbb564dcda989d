# F1: The yearly renewal could destroy the only sound copy of new keys

**State:** fixed. **Found by:** a tester. **Test:** `TestNoBackupIsDestroyedThatMayBeNeeded`, `TestAMemberReportsDamageToItsKeyFileOnce`

**How it showed.** One digit of a new `secret.key` went bad while the member ran. Nothing said so. The runbook's last step then saved the damaged file, and shredded the sound backup.

**Cause.** The member dropped every error of its check of the file, except the one for other keys. The runbook never compared the file with anything.

**Fix.** The member logs an error, once, when the file of keys that it holds is damaged or gone. The runbook's lines stop unless the file equals every earlier backup of it, and they sync the new backup before they shred the old.

**Cost.** The member reads each key file twice a second in place of once. The damage shows in the log, and not in `status` or a metric.

**Runs.** Both tests fail without the fix. The tester's script, given the runbook's new lines, stops at that step, and the member comes back from the old backup. In its control the lines succeed.

A second tester emptied the file instead, which the comparison missed: see [FA1](FA1-empty-key-passes.md).
