# UF1: A TypeScript client that lacked its given committee let a forged round of the past through

**State:** fixed. **Found by:** a developer. **Test:** `js/test/handovers.test.js`

**How it showed.** It was read in the code, and a test confirmed it. A client was made with `new Client`, a chain that knew one handover, and the option `committee` for a later one. Its clock stood in the first committee's time.
A watch then gave a round that the first committee's keys had forged, beside a prompt honest mirror (P40).

**Cause.** A wait for a round that is current or still to come begins the comparison of its block at once ([Q6](Q6-retired-keys-forge-their-past.md)). But nothing can be verified until the lineage holds the given committee.
The honest mirror's seal came before that, and was refused. That counted as its chance, so it was not asked again for a minute.

**Fix** (`js/src/client/past.ts`). No comparison begins while the given committee is lacking, and no answer is confirmed. `Client.connect` never returns in that state, and Go's `New` refuses such a chain.

**Cost.** Such a client's first comparison begins only when it has the lineage.

**What was run.** The test fails without the fix, and passes with it. It was not played on real processes.

A second tester forked a real network with its first committee's keys, and made 80 calls beside a mirror that served the fork. All ended in a conflict, where the old client gave the forged round in 8.
