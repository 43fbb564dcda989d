# O4: status passed at a member whose seat was taken, and the yearly renewal could destroy the new backup

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberWhoseSeatIsTakenRaisesTheAlarmWhileItStillOpensRounds`, `TestABackupHoldsTheKeysOrFails`

**How it showed.** `status` exited with 0 for as long as the replaced keys had rounds to open. If `OLD_BACKUPS` was a pattern, it matched the new backup too. And by reading, keys outside `/var/lib/tallyglass` cannot be written under the shipped unit.

**Cause.** The alarm looked at the state of the beacon, and not at the member's standing. The pattern was expanded after the new backup was made.

**Fix.** The alarm looks at both, unless a mirror has passed the view on. The old backups are listed first, and the new one must not exist yet. The guide names `ReadWritePaths=`.

**Cost.** After a planned move, `status` on the old machine fails for its last minutes, as its alert already did.

**What was run.** The tests were seen to fail with the fix taken out. The tester's script was not run again, and systemd was not run.
A second tester read the change, and found no way to break it.
