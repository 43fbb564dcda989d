# N1: TypeScript listed a retired committee as the newest

**State:** fixed. **Found by:** a tester. **Test:** `lists the committees that have come since it connected, though its first server hides them`

**How it showed.** A renewal came into force after a client had connected. With only honest mirrors, `committees()` still ended with the retired committee, and `chain.progress` offered that one for keeping.

**The cause.** The call fetched the lineage only if it lacked the names of a committee that it already knew. It is G5 in TypeScript.

**The fix.** The call first compares every server's lineage. **The cost** is a request to each.

The test fails on 023d439. The tester's script passes on real processes, and so does its control.

The tester also noted that the default closing time uses the lookahead of the genesis, though a motion may have changed it. That moves only the default: the plan states its closing time, and the window lasts four hours.

A second tester ran the script again, and it passed.
