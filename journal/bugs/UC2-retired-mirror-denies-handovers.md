# UC2: A retired mirror that had lost its lineage said that there had been no handover

**State:** fixed. **Found by:** a tester. **Test:** `TestARetiredMirrorThatHasLostItsLineageNamesNoTotal`

**How it showed.** A chain ended after one renewal, and both copies of the lineage in a mirror's folder were then lost or damaged. Started with `--retired`, the mirror gave no warning, and served an empty
lineage with a total of 0. `get --lineage` printed that, and exited with 0. Rounds after the handover got 503, so no value was wrong.

**Cause.** [D6](D6-old-folder-takes-back.md) has a server leave the total out while it lacks a block that could have been certified before its start. A retired mirror ignores the clock, so it never did.
Its check of the operators' two numbers reads only the head, which also counts blocks whose lineage has been lost.

**Fix.** A store shows its newest block only if it holds every handover up to that block's own. A retired mirror that starts without that block now warns, and names no total.
The newest seal would not do as proof, since the handover may be in the block after it.

**Cost.** A retired mirror that has lost only its newest block names no total either, so `get --lineage` fails there until it is mended. It still serves every round, and an audit of it still passes.

**What was run.** The test fails without the fix. In the tester's script, on real processes, both damaged folders now give a warning and no total, and `get --lineage` exits with 2. The sound folder still gives its total.

A second tester gave a real retired mirror six kinds of damage, and it warned and named no total. It still gave its total with one copy of the lineage lost.
