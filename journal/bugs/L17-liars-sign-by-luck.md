# L17: The liars of replace-all signed wrongly only by luck

**State:** fixed. **Found by:** CI. **Test:** the scenario `replace-all`

**How it showed.** On idle cores the scenario failed once, with "the attacker did not act: its deeds lack Signatures". Every promise was kept in that run.

**Cause.** The fault was in the attacker. Since [M3](M3-empty-disk-halt.md), a member follows a vote only once others have witnessed its intent, and the liars send none.
So a liar learned of a decision, and had headers to sign wrongly, only if a repair reached it before the certificate did. That also made the attack weaker than it had been.

**Fix.** A liar answers its own intent in the others' names, as the other traitors already did. No limit, timing or demand of the scenario has changed.

**Run.** The first liar signed wrongly in two runs of four before the fix, in two of three at `4b12f14`, and in six of six with the fix. Those counts are of each run's first minute.

Another tester checked that no limit, timing, workload, seed or demanded deed had changed, and that `replace-all` fails if wrong signatures are never dropped. It passed for that tester on idle cores, having first failed on two that another network kept full.
