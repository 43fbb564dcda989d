# D6: An old folder took back a draw's result, and the lineage

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerOnAnOldDiskTakesBackNoResult`, `TestAServerOnAnOldDiskNamesNoTotalOfHandovers`, `TestALineageWithoutATotalIsReadToItsEnd`

**How it showed.** A mirror had served a draw as `drawn`, and one handover. On an older folder it called the draw `registered`, and said that the total of handovers was 0.

**Cause.** Only a pending draw asked whether the server had caught up, and the lineage never did.

**Fix.** A draw whose round was due at the server's start gets 503 until that round is held.

The lineage cannot get 503, since nobody can check the past without it, and `restore` needs it just when no server has caught up. So a server gives the handovers that it holds, and leaves `total` out
for as long as it lacks a block that could have been certified before it started. Like a range that ends at a hole, such an answer is true and claims no end. Readers ask on until the list is empty.

**Cost.** The format changes: `total` is optional, and an older verifier refuses an answer without it. That is for up to a block after each start, and while a server is cut off. Readers then make one request more.

**Runs.** The first two tests fail on the old code. The story `old-folder` and its control pass.

A second tester read both clients' handling of an answer without `total`, and found that TypeScript could miss a conflict ([AS5](AS5-conflict-without-a-total.md)). Reading the look-up of a draw showed no way to take a result back.
`lab/check/blackbox` demands the total of a server that is on time and holds a block which began after its last start, and allows no shorter lineage with a total even after a lost disk.
