# QA2: A mirror fills its past with forged blocks, beside prompt honest upstreams

**State:** open. **Found by:** a tester. **Test:** `TestRetiredKeysPutNoBlockInAMirrorsPast`

**How it shows.** A real mirror began on an empty folder, with three upstreams. Two were honest and answered in 20 ms. The third held a retired quorum's keys, and had other values for 250 of that committee's 300 blocks.
After 7 s the mirror served forged values for 6 of the 610 rounds in one run, and for 110 in another. It answered 503 for 40 and 108 more, and logged that the honest upstreams were invalid. Without the forger, all 610 were true.

**Cause.** A mirror fills a hole in pieces, from all its upstreams at once. Each seal proves itself, and is compared only with those neighbours that the store already holds (`history.Checker.joinSeals`).
So a forged piece that comes before its neighbours is stored, and the true neighbours are then refused. Members fetch their past with the same code.

**What it means for readers.** A client that also lists a mirror with the true block stops with a conflict ([Q6](Q6-retired-keys-forge-their-past.md)). One whose mirrors all took the forged block gives its values.

**What is left to try.** No fix has been tried. Unlike a client, a mirror fetches every header, so the hashes can tie each old block to the committee in office. It could store a retired committee's seals only once it holds the block after them.
The fetcher would then have to keep the pieces that come early, or ask for seals in order without letting one slow upstream hold up the rest. It would also need a rule for the seals before a block that nobody has any more.
