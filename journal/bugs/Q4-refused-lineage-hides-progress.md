# Q4: A refused lineage made the TypeScript client give up on an honest one

**State:** fixed. **Found by:** a review. **Test:** `waits for a server that goes on teaching, though a lineage that it has refused was longer`

**How it showed.** A client was given a committee. One mirror promptly sent a lineage that did not reach it. The comparison then ended while the honest mirror was still sending new handovers.
A forger with a long fork could use that to hide the handover that retired the given committee.

**Cause.** Progress was the highest number of any handover that had passed its checks, even in a lineage that was on trial and then thrown away.

**Fix.** Every handover that is new to the lineage which takes it counts as progress. It costs nothing.

**Run.** The test fails on cf67b38. It shows that the comparison ended early. No forged round was shown, since the vectors have no fork that is long enough.
