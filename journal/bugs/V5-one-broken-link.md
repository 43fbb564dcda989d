# V5: With f members down, one broken link stopped agreement

**State:** fixed. **Found by:** a tester. **Test:** `TestWithFDownOneBrokenLinkStopsNothing`, `TestOneMemberWithLinksToAQuorumIsEnough`, `TestATestimonyCountsOnlyIfItsWitnessSignedItForThisIntent`, `TestColludersCannotMakeACarrierFloodOthers`, `TestBrokenLinks`

**How it showed.** With f members down, the link between two of the others was cut. No block was agreed until it came back. Before [the fix for M3](M3-empty-disk-halt.md), blocks went on.

**The cause.** Members passed on each other's votes, but not their intents or the answers to those. Only the link showed who had witnessed an intent.

**The fix** is [rule V4](../../docs/PROTOCOL.md#voting-at-a-height-that-is-under-way). A member that still lacks witnesses after three hops asks two peers to carry its intent. The witness checks the owner's signature, and signs its answer,
so the carrier is not trusted. It is asked only if it has answered itself, which colluders that keep the member waiting have not. It runs one errand a hop, so colluders cannot make it a flood.

**Why it is safe.** The model of intents already lets any witness take an intent at any time after it was sent, and lets no answer expire. A carrier can do no more than that.

**What it cost.** The wire version is 13. While all links work, nothing more is sent or signed. Across a broken link each intent takes seven hops or more, for which the schedule does not allow, as it does not for repaired votes.
Colluders can have a member carry one intent a hop to all others while a height is open, and with 39 of them an honest errand then waits 39 hops.

**What stays as it was before M3.** Polls are not carried. After a start, and in a new committee, a member must once have had links to q − 1 others.

**What was run.** The first test failed before the fix. The tester's script has six processes, f of them down, and one link through a relay that stops.
It gave no block in 3 of 3 runs before the fix. After it there were 5 blocks in 40 s, with rounds 5 s late on a short lookahead, as they were before the fix for M3. Its control gave 6 blocks, on time.
A second tester read the errands for replays, forgeries and floods, and found none. No test showed that a testimony counts only for its own mark, which `TestAnAnswerToAnEarlierIntentFreesNoLock` now does.
