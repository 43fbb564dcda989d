# TC4: The runbook shredded the only copy of the seated keys

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupOutlivesARenewalThatIsNotInForce`, `TestEmergencyChanges`

**How it showed.** Two of four machines were lost, so the beacon halted. Their operators renewed, and `submit` named a time at which that would be in force.
The runbook's commands then destroyed the old backups. No renewal could be agreed without those keys, so the chain had ended.

**Cause.** The commands took a single `secret.key` for proof that the old keys were finished with. A new machine has a single one from the start. `submit` ignored the halt in the status that it had fetched.

**Fix.** `doctor` says "no round needs earlier keys" only if the member runs, its keys sit in the newest committee, they have opened as many rounds as a member
waits before it erases old ones, it holds all of the past, and it has no alarm. The commands destroy nothing without those words.
`doctor change`, `motion` and `submit` warn while blocks are not agreed, and `submit` then names no time. The runbook says to restore the backup first in a halt.

**Cost.** Backups can be destroyed only while the member runs and the beacon is sound. The words rest on the member's own view.

**What was run.** The first test was seen to fail without the fix, and the second shows that a new machine gets leave in the end. The tester's script, with a backup of the new keys added so that
only the new check could refuse, kept both backups, and the sealed rounds were opened with them. Its control was not run again.

A second tester found no way by reading to get leave while earlier keys are needed, but saw the first test fail on a busy machine ([AX5](AX5-runbook-tests-fail-by-chance.md)).
