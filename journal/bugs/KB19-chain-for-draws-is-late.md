# KB19: Faulty members make the rounds of a chain for draws late

**State:** open. **Found by:** the benchmark of draws. **Test:** `TestAChainForDrawsHasARoundEvery5SecondsWithAThirdDead`

**How it shows.** Among 120, rounds were [up to 12 s late](../chain-for-draws.md) with 39 dead, and 19 s with 39 colluding. In the test, three dead proposers of ten delay the real ordering by enough for a gap of 6.6 s.

**Cause.** Such a chain's lookahead leaves a height two timeouts, and each faulty proposer wastes more than one.

**Why it stays.** A draw waits for the lookahead, so one that outlasts 39 proposers would make this chain as slow as the beacon. Letting a claim count for a sealed round would let colluders choose the result.
Nothing was built. The manual promises no round every 5 s for this chain.

**A later trial, not shipped.** Skipping a proposer to which there is no link passed the test with dead members. Silent colluders would remain, and it was not simulated.
