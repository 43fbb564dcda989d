# PB1: Where blocks are short, a client that had been idle for under a minute gave a forged round of the past

**State:** fixed. **Found by:** a tester. **Test:** `TestAServersRoundsCoverNothingAfterABreak`, `js/test/streams.test.js`

**How it showed.** Four members made blocks of 8 s. Clients followed two mirrors, and were then idle for 50 s. Meanwhile three members renewed their keys, and one mirror began to serve another first block, made with the retired ones.
Four Go clients in five, and as many in TypeScript, gave its forged round 1, though the other mirror was honest and answered in 20 ms (P28, P40). After a break of 70 s, all six clients stopped with a conflict.

**Cause.** [PA1](PA1-old-rounds-cover-a-server.md) let a mirror's rounds excuse it through any break of less than a minute. But a round shows only that its committee has one more block to serve.
Blocks are shorter than a minute on small chains: by default they last 20 s with 4 members, and 24 s with 7.

**Fix.** A break now counts once it is as long as the notice, which is one block, at least 8 s and at most a minute. A request for the lineage is good for the same time.

**Cost.** There is none where a block lasts a minute or more. Elsewhere PA1's costs begin after one block: the next answer waits for the lineages, and so for up to 0.75 s beside a silent mirror.

**What was run.** Both tests fail without the fix. In the same run on real processes, ten clients with the fix all stopped with a conflict.
`TestAStreamsOpeningPassesForNoComparisonThatItHasNotMade` had its client idle for some blocks, and relied on no comparison being due then. It now keeps the mirrors followed meanwhile, and expects the same.

A second tester put the fault of R16 back, which the changed test still catches, and in the run against RD4 no TypeScript client that had followed a thief gave its round after a break.

A further tester had 36 Go clients use two real mirrors and then idle for 0 to 38 s, before one mirror gave way to a real fork by the retired keys. Asked for round 1 just after the handover, all stopped with a conflict.
