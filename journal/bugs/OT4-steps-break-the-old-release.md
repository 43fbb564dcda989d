# OT4: After the upgrade's first steps, the old release no longer started

**State:** fixed. **Found by:** a tester. **Test:** `TestTheChangelogKeepsWhatTheOldReleaseRefusesForTheStop`, `TestMembersUpgradeFromEachReleaseAndGoBack`

**How it showed.** A member that restarted between those steps and the agreed stop refused the setting `address`, or the flag `--left-status` in its unit.

**Cause.** The order of the steps.

**Fix.** Both now come during the stop, and the operator keeps the old settings and unit for going back.

**Cost.** The stop takes a minute longer.
