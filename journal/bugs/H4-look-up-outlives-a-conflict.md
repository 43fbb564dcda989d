# H4: A round that had been looked up stayed green after a conflict

**State:** fixed. **Found by:** a tester. **Test:** `stops if the members' keys have signed two lineages`

**How it showed.** The page verified a round of a retired committee's chain. It then found the true lineage and stopped, but the green notice and the forged value stayed.

**Cause.** The look-up was cleared only when the page moved to another chain.

**Fix.** It is made again at each handover or conflict, as a draw's check is. That costs one more read.

**Run.** The test fails in Chromium without the fix. The tester's script was not run again.

A second tester read the fix and ran its test in Chromium, and found no fault.
