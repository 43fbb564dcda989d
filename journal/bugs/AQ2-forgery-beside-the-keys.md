# AQ2: A fooled member served forged rounds again once its operator had done as it said

**State:** fixed. **Found by:** a tester. **Test:** `TestAFooledMemberEndsAndStaysDownUntilBothCopiesAreEmptied`

**How it showed.** On real processes, in two runs of two. A member had taken a forged history, and ended when its peers contradicted that ([J9](J9-empty-mirror-first-lineage.md)).
Its message and the runbook said to empty the data folder. It then started, served forged rounds beside three honest peers, and did not end. With `keys/pending` emptied too, it served the true ones.

**Cause.** A member keeps a second copy of its lineage and its newest blocks beside its keys, and fills an empty data folder from that. The files that mark the lineage as doubtful or false were in the data folder alone.

**Fix.** Those files are now beside both copies, and either one counts. The message and the runbook name both folders. That costs one more write.

**Run.** With the fix, the tester's member refused to start until both folders were emptied, and then rejoined. The test fails without the fix.

A second tester's fooled member refused to start until both its folders were emptied, and then served true rounds.
