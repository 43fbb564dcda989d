# T9b: The committee that the page remembered did not guard its checks

**State:** fixed. **Found by:** a tester. **Test:** `make no round, receipt or draw green at their own mirror`, `make no receipt green where there is no mirror`, `are not let in by a visit to another chain`, `make no receipt green while a true mirror's lineage is on its way`, `stops if the members' keys have signed two lineages`

**How it showed.** A saved page at a forger's mirror warned of a missing change of members, but showed numbers that retired keys had forged in green. This is the page's half of T9.

**The cause.** Only the worker that follows rounds was given the remembered committee. Four more gaps had the same effect. With no mirror, a receipt was held to nothing. One visit to another chain
erased the memory. A receipt was judged before an honest mirror's lineage had come. And a conflict of lineages was forgotten on reload.

**The fix.** The page remembers the committees of each chain, and any conflict. Every worker is given the newest, and every receipt's handovers are compared with all of them, which needs no mirror.
A tab never stores a lineage that lacks the remembered committee. A file is judged only once the mirror has given its lineage, or has failed.

**The cost.** A receipt's verdict waits for the mirror's first round or failure. After a conflict, the page stays stopped for that chain until the site's data are cleared.
A browser that has never seen the handover, and has no honest mirror, can still be fooled, as any offline check can.

**What was run.** The first four tests fail on 023d439. The last one's reload was not run there. The tester's script passes, with its controls.

A second tester tried other orders of visits, an older page's memory and a second tab, and found AP3 and AP4.
