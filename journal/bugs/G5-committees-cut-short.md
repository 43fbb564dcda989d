# G5: One mirror cut the list of committees short

**State:** fixed. **Found by:** a tester. **Test:** `TestNoServerCanCutTheCommitteesShort`

**How it showed.** The nearest mirror said that the members had never changed, and `Committees` returned that with no error. A program that saved the
newest hash saved a retired one.

**Cause.** It took the first server's list, and nothing can prove a list complete.

**Fix.** Each call reads every mirror's lineage first, and waits for all of them.

**Cost.** A connection to each mirror for each call, and 10 s if one is silent.

**Run.** The test fails on 023d439. With real programs, none of 20 lists was cut short.

A second tester read the fix for another way for one mirror to cut the list short, found none, and did not run the real programs again.
