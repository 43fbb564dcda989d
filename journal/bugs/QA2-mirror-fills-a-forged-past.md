# QA2: A mirror filled its past with forged blocks, beside prompt honest upstreams

**State:** fixed. **Found by:** a tester. **Test:** `TestRetiredKeysPutNoBlockInAMirrorsPast`, `TestAnEmptyMirrorTakesNoForgedPastFromItsQuickestUpstream`, `TestARetiredCommitteesBlockIsTheNewestOnlyIfNoLaterOneComes`, `TestAChainThatHaltedAtItsHandoverIsRestored`

**How it showed.** A real mirror began on an empty folder, with three upstreams. Two were honest and answered in 20 ms. The third held a retired quorum's keys, and had other values for 250 of that committee's 300 blocks.
After 7 s the mirror served forged values for 6 of the 610 rounds in one run, and for 110 in another. It answered 503 for 40 and 108 more, and logged that the honest upstreams were invalid. Without the forger, all 610 were true.

**Cause.** A mirror filled a hole in pieces, from all its upstreams at once. Each seal was taken on its own certificate, and compared only with those neighbours that the store already held.
So a forged piece that came before its neighbours was stored, and the true neighbours were then refused. Members and `restore` fetch with the same code.

**Fix** (`internal/history/retired.go`). A seal that a committee with a known successor has certified is stored only once the store holds the block after it, whose first header hashes it.
So every old block is linked to one of the committee in office, and no time enters into that. A handover's own header could not serve, since only the old committee certifies it.

- The fetcher asks for those seals from the newest of each hole down, one answer after another. A leaver that has no links takes one such step with each call.
- A store whose newest block is still an old committee's has nothing to link to, and a chain that has halted at its handover needs just that block. It is taken at once if the clock lies between the handover and its first round,
  and otherwise only when no later block has come for 5 s. Until then a member does not count as ready.

**Cost.** No format has changed.

- A retired committee's seals come one answer at a time, of at most 64, where eight for each core were under way. A silent source holds that up until it counts as late. Openings, claims and shares follow in parallel, as before.
- If no source holds one of those seals, the blocks before it cannot be proved, and are not fetched. A server that has them keeps and serves them, and its folder can be copied.
- A server that lacks the last block of a committee whose time is over, while no later block exists, gets it 5 s later.
- A folder that was filled earlier is not checked again.

**What it does not reach.** The server must know that the committee has retired, and in the second case must hear of a later block within 5 s. That is [J9](J9-empty-mirror-first-lineage.md).

**Run.** The tester's script gave 84 forged rounds and 42 refusals on the old code. With the fix, all 610 were true in two runs beside the forger, and in the control. The first two tests fail without the fix.
Members were not played beside a forger.
