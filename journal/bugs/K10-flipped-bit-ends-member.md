# K10: One flipped bit in an old key file ended a running member

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberOutlivesDamageToAKeyFileWithoutAChecksum`

**How it showed.** The tester suspected it of the fix for [C1](C1-moved-keys-folder.md), which was never released, and the test then showed it. The member ended, and with it went what may have been the only sound copy of its keys.

**Cause.** Renewed or restored keys of format 1 have neither a checksum nor a card, so a damaged seed passed for other keys.

**Fix.** Only a seed that its checksum or its card bears out counts as other keys. Any other change is taken for damage: the member goes on, and does not erase that file.

**Cost.** If an operator puts other keys of format 1, without a card, in the place of a running member's, the member no longer notices. No command makes such keys now, and the runbook says to stop the member first.

**What was run.** The test was seen to fail without the fix. The case was not played on real processes.
A second tester read the fix, and found nothing beyond its stated cost.
