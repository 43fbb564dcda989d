# Q2: The TypeScript client listed too few committees beside a slow honest mirror

**State:** fixed. **Found by:** a review. **Test:** `lists the committees of a server that takes over a second`

**How it showed.** A prompt mirror hid a handover, and the honest one took 1.2 s. `committees` left the handover out.

**Cause.** It waited only for the 0.8 s that a read can spare. Go had been mended in [G5](G5-committees-cut-short.md).

**Fix.** It waits until every mirror has answered, failed or taught nothing for 5 s.

**Cost.** With a silent mirror, the call takes 5 s.

**Run.** The test fails on cf67b38. It was not shown on real programs.
