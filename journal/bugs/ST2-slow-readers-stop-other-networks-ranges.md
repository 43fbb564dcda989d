# ST2: One network's slow downloads stopped every other network's ranges

**State:** fixed. **Found by:** a tester. **Test:** `TestEachPieceOfARangeHasItsNetworksTurn`, `TestNobodyWaitsForADocumentInAHogsTurn`

**How it showed.** One network read ranges on 10,000 connections, at 4 KB a second each. Another network's range of 100 rounds got 503, or took 29 s.

**Cause.** Only an answer's first piece was shared fairly, and workers went to whoever had waited longest.

**Fix.** Networks take turns for the workers, with every piece. [The journal](../fair-to-the-last-piece.md#every-piece-has-its-networks-turn) has the options.
