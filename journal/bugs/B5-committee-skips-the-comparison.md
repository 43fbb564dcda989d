# B5: The option `committee` made the TypeScript client skip honest lineages

**State:** fixed. **Found by:** a tester. **Test:** `that was given a committee's hash takes the later handovers from a server that is not the first to reach it`

**How it showed.** A client was given the committee of its last run, which had retired since. One mirror held that committee's keys, and the honest one was
50 ms away. 10 clients of 10 gave the forged round. Without the option, all gave the true one.

**Cause.** Until the lineage holds the given committee, each server's is taken on trial. Once one server had led to it, the other trials were dropped, and
those servers counted as compared for a day. So the quickest mirror alone said what had come after.

**Fix.** The other servers' lineages are read to their ends, into the client's own.

**Cost.** None.

**Run.** The test fails without the fix. With real programs, all 10 clients then gave the true round.
