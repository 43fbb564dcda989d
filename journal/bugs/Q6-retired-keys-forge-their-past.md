# Q6: Retired keys can forge a round of their own time, beside prompt honest mirrors

**State:** fixed. **Found by:** a review. **Test:** `TestRetiredKeysForgeNoRoundOfTheirOwnTime`, `TestRetiredKeysForgeNoStampOfTheirOwnTime`, `TestBadServersCostAReadOfARetiredBlockLessThanASecond`, `TestABurstOfOldReadsIsComparedInTime`, `TestAWatchCatchesUpAcrossAHandoverBesideASilentServer`, `TestAServerThatGaveNoSealIsAskedAgain`, `TestASlowClockLetsNoForgeryOfThePastThrough`, `TestAClockThatStandsJustBeforeAHandoverLetsNoForgeryThrough`, `TestAStreamsRoundIsComparedWhateverTheClockSays`, `TestATrueHandoverCostsAWatchNoDelayAndNoHandshake`, `TestASilentServerCostsTheLatestRoundBeforeAHandoverLessThanASecond`, `js/test/streams.test.js`, `js/test/handovers.test.js`, `TestASlowHonestMirrorPreventsAForgeryOfThePast`, `TestASlowMirrorDoesNotHoldUpHundredsOfOldBlocks`

**Now.** [One hearing](../clients-hearing.md) has replaced the fix below. It asks for up to 256 blocks in one request, so a slow mirror holds up no burst. The bound on slow honest mirrors is that of [G3](G3-retired-keys.md).

**How it showed.** One mirror of three held a retired quorum's keys, and served the true lineage with another first block. `get` printed a forged value for round 1 in 7 runs of 30, and
the TypeScript client gave it in 3 of 12. The honest mirrors answered in 20 ms.

**Cause.** A round, seal or stamp was judged by its committee's certificates alone, and the defences of [G3](G3-retired-keys.md) compare only lineages.

**The chain's hashes give no cheaper proof.** A header names only the one before it. To tie an old block to the committee in office, a reader needs every header in between, which is 38 MB for each term of 90 days (calculated).
A handover's own header is no anchor, since only the old committee certifies it. A tree of old blocks in each handover would do, but changes the signed formats, and would not cover the blocks that exist.

That was weighed again once servers had begun to link their past ([QA2](QA2-mirror-fills-a-forged-past.md)). A server fetches every header anyway. A client would fetch some 150 MB for a round that is a year old, which needs 240 Mbit/s to fit into P35's 5 s (calculated),
and each new client, command and page would do so again. Headers that skip back by powers of two, or a tree in each handover, would make the proof a few kilobytes, and need no clock. Both change what members sign,
and so agreement, the store, the vectors and every verifier. That is the cure for a new chain. It was not built.

**Fix** (`client/past.go`, `js/src/client/past.ts`). If the committee that seals a block has a known successor, an answer from that block leaves only once every server has been asked for its seal, and has answered or had 0.75 s (0.8 s in TypeScript).
The answer itself and each verified seal must agree on the block's headers, or the client stops as it does for two lineages. So a forger gains nothing by showing the true seal when it is asked again.
A seal that does not verify is ignored, so a server without keys stops nobody. A server that has shown no seal is asked again within a minute. No format has changed.

- A server's time counts from its turn, and it has 48 turns at once (64 in Node, 4 in a browser). Otherwise a burst would make an honest server look silent. One that answers nothing in that time loses its whole queue.
- The Go client begins as soon as the lineage calls for it, so a silent server's two waits overlap. A watch compares 64 rounds ahead.
- A round from a stream, and the latest round, are compared in the same way, as soon as a successor is known. At first they were spared until the handover had passed by the clock.
  But a client whose slow clock stands just before a handover sees what a sound client sees, and so it took a forgery. Now the clock only picks what is fetched ahead.
- So that a crowd need not dial every mirror, each stream fetches its own mirror's seals between two requests, and that is the mirror's part in the comparison. It does so for every block,
  since a crowd learns of a handover all at once, in the middle of a block that must then be compared. A mirror that has no stream is asked a fifth to a third of a block ahead, so its silence delays no round.

**Cost.** Each old block costs a request and a seal from every mirror, and in Go a connection to each that is apart from those of reads. One silent mirror delays the first read of each block by 0.75 s.
These times are from single runs with eight mirrors on loopback, without TLS, which shared two cores with the client. The chain had 4 members and blocks of two rounds, and each read was of another block.

| seconds, before → after | all honest | one is silent | one takes 0.7 s |
| --- | --- | --- | --- |
| Go, a new client's read | 0.07 → 0.07 | 0.76 → 0.79 | 0.70 → 0.73 |
| Go, 200 reads at once | 1.0 → 1.3 | 1.0 → 1.3 | 1.1 → 3.6 |
| Go, 490 reads at once | 1.7 → 2.7 | 1.7 → 2.8 | 1.9 → **8.1** |
| Go, a watch of 128 rounds across the handover | 1.8 → 1.8 | 2.5 → 2.6 | 2.5 → 2.5 |
| TypeScript, a read after `connect` | 0.08 → 0.11 | 0.08 → 0.87 | 0.07 → 0.77 |
| TypeScript, 200 reads at once | 5.2 → 7.1 | 4.9 → 6.9 | not run to its end |
| TypeScript, the watch | 5.3 → 5.4 | 5.3 → 6.8 | 5.4 → 6.5 |

No read failed. A first version of the watch compared one block after another, and took 24 s and 31 s beside the silent mirror.

The rule without a clock has these costs, which are calculated.

- A waiting client always fetches each block's seal from every mirror, where it fetched it from one. That is one more request for each block on each stream's connection, and no more checks of signatures.
- While a handover is known and still to come, a mirror that gives a client no stream gets a handshake from it for each block, or two if it shows no seal. The crowd spreads those over about 8 s.
  A mirror gets one too if its stream is new or behind, or began a long request before the news came. Then the round may wait for it, for up to 0.75 s.
- In that time a client that only calls `Latest`, or that starts, makes one more handshake with each mirror for each block. Beside a silent mirror its first answer from the block takes 0.75 s.

**What is left.**

- If every honest mirror fails, lacks the seal or is too slow, the forgery still leaves. G3 shows why no client can do better. A burst that fills the client's own link makes them all slow.
  A late seal stops the Go client afterwards. TypeScript drops the request, and asks again after a minute.
- A mirror that answers just in time passes 64 blocks a second in Go, 80 in Node and 5 in a browser. It can so hold a burst that reads about 300 different old blocks (25 in a browser) for over 5 s, against P35 and P44.
  The client cannot tell it from an honest mirror that is far away. To skip its queue would let forgeries through, so the reads wait.
  More turns at once only move the line, since every read is a request of its own and a server limits those of one address.
- The page has one server, and an offline check has none. Neither can compare. An honest mirror holds only linked blocks, and a false one that serves the page could change its code as well.
  So what remains is a saved copy of the page that is pointed at a forger, and a receipt that is checked without its ID being looked up ([TB1](TB1-page-prefers-a-receipts-round.md)).

**Run.** With the fix, `get` stopped with a conflict in 30 runs of 30, and the TypeScript client in 12 of 12. The tests of forged rounds and stamps fail without it, in both languages.

A second tester looked for answers that escape the comparison, and found that those keys could pass for the committee in office, in a seal ([QA1](QA1-backdated-pin.md)) and in a stamp ([QA3](QA3-backdated-stamp.md)).

Another tester tried a slow clock that stands just before the handover, and `Latest` gave the forged round beside a prompt honest mirror. That was played again with two small servers, each a process, and a chain from the test kit.
`get` printed the forged latest round 15 times in 24 before the clock was taken out of the rule, and stopped with a conflict 24 times in 24 afterwards. The TypeScript client gave it 5 times in 12, and then never.
The tests of that clock fail without the fix, and the test of a true handover fails if the streams show no seals, or a silent mirror is not asked ahead. No crowd of real processes was led through a handover.

After the fix for slow clocks, a tester ran real members, a real mirror and a thief's second chain. Under a slow clock, 66 calls of `Wait`, `Latest` and `Get` gave no forgery, in either client. Real watchers passed two handovers and a halt of 40 s beside mirrors that were silent or stalled on seals, and none stopped.
