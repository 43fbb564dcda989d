# Q6: Retired keys can forge a round of their own time, beside prompt honest mirrors

**State:** fixed in part. **Found by:** a review. **Test:** `TestRetiredKeysForgeNoRoundOfTheirOwnTime`, `TestRetiredKeysForgeNoStampOfTheirOwnTime`, `TestBadServersCostAReadOfARetiredBlockLessThanASecond`, `TestABurstOfOldReadsIsComparedInTime`, `TestAWatchCatchesUpAcrossAHandoverBesideASilentServer`, `TestAServerThatGaveNoSealIsAskedAgain`, `TestASlowClockLetsNoForgeryOfThePastThrough`, `js/test/handovers.test.js`, and, expected to fail, `TestASlowHonestMirrorPreventsAForgeryOfThePast`, `TestASlowMirrorDoesNotHoldUpHundredsOfOldBlocks`

**How it showed.** One mirror of three held a retired quorum's keys, and served the true lineage with another first block. `get` printed a forged value for round 1 in 7 runs of 30, and
the TypeScript client gave it in 3 of 12. The honest mirrors answered in 20 ms.

**Cause.** A round, seal or stamp was judged by its committee's certificates alone, and the defences of [G3](G3-retired-keys.md) compare only lineages.

**The chain's hashes give no cheaper proof.** A header names only the one before it. To tie an old block to the committee in office, a reader needs every header in between, which is 38 MB for each term of 90 days (calculated).
A handover's own header is no anchor, since only the old committee certifies it. A tree of old blocks in each handover would do, but changes the signed formats, and would not cover the blocks that exist.

That was weighed again once servers had begun to link their past ([QA2](QA2-mirror-fills-a-forged-past.md)). A server fetches every header anyway. A client would fetch some 150 MB for a round that is a year old, which needs 240 Mbit/s to fit into P35's 5 s (calculated),
and each new client, command and page would do so again. Headers that skip back by powers of two, or a tree in each handover, would make the proof a few kilobytes, and need no clock. Both change what members sign,
and so agreement, the store, the vectors and every verifier. That is the cure for a new chain. It was not built.

**Fix** (`client/past.go`, `js/src/client/past.ts`). If the committee that seals a block has a known successor, an answer from that block leaves only once every server has been asked for its seal, and has answered or had 0.75 s (0.8 s in TypeScript).
The answer itself and each verified seal must agree on the pinned certificates and the last header, or the client stops as it does for two lineages. So a forger gains nothing by showing the true seal when it is asked again.
A seal that does not verify is ignored, so a server without keys stops nobody. A comparison is remembered for up to a minute. No format has changed.

- A server's time counts from its turn, and it has 48 turns at once (64 in Node, 4 in a browser). Otherwise a burst would make an honest server look silent. One that answers nothing in that time loses its whole queue.
- The Go client begins as soon as the lineage calls for it, so a silent server's two waits overlap. A watch compares 64 rounds ahead.
- A round from a stream, or the latest round, is compared only once the handover has passed. So a crowd that follows the chain through a handover sends nothing more.
  A clock that is plainly slow excuses nothing: one by which a round has come early, or by which a known handover is more than a lookahead and three blocks away.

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

**What is left.**

- If every honest mirror fails, lacks the seal or is too slow, the forgery still leaves. G3 shows why no client can do better. A burst that fills the client's own link makes them all slow.
  A late seal stops the Go client afterwards. TypeScript drops the request, and asks again after a minute.
- A mirror that answers just in time passes 64 blocks a second in Go, 80 in Node and 5 in a browser. It can so hold a burst that reads about 300 different old blocks (25 in a browser) for over 5 s, against P35 and P44.
  The client cannot tell it from an honest mirror that is far away. To skip its queue would let forgeries through, so the reads wait.
  More turns at once only move the line, since every read is a request of its own and a server limits those of one address.
- The page has one server, and an offline check has none. Neither can compare. An honest mirror holds only linked blocks, and a false one that serves the page could change its code as well.
  So what remains is a saved copy of the page that is pointed at a forger, and a receipt that is checked without its ID being looked up ([TB1](TB1-page-prefers-a-receipts-round.md)).
- A client whose slow clock stands within that last lookahead before the handover does not compare streamed rounds, until it has seen one that is early by that clock. It sees what a sound client sees before a true handover.
  To compare there too would have every waiting client dial every mirror at the start of each of those blocks.

**Run.** With the fix, `get` stopped with a conflict in 30 runs of 30, and the TypeScript client in 12 of 12. The tests of forged rounds and stamps fail without it, in both languages.

A second tester looked for answers that escape the comparison, and found that those keys could pass for the committee in office, in a seal ([QA1](QA1-backdated-pin.md)) and in a stamp ([QA3](QA3-backdated-stamp.md)).
