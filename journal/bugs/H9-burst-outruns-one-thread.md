# H9: A burst of 1,000 reads outruns the TypeScript client's one thread

**State:** fixed in part. **Found by:** a tester. **Test:** `a burst of 1,000 reads takes one request for its tile, and no check of a single round`.
**Expected to fail:** both cases of `a burst of 1,000 reads takes at most 5 s, though its rounds …`

**How it showed.** A program asked for 1,000 rounds at once, from good mirrors. None failed, but the last came after about 7 s. P44 allows a read 5 s, and sets no limit on how many are made at once.

**The cause.** The thread is busy all the time. In a profile with real sockets and real proofs, it was idle for 2% of the burst. The rounds' pairings and points took 51%, and certificates and seals 7%.
Most of the rest went on some 1,400 requests. Each round is checked once, so nothing is repeated that could be left out.

**What was tried first.** The openings that arrive together were checked in one equation, under random weights of 128 bits, with every point still tested for its group. If that failed, each was checked by itself.
On busy cores, where the burst took 15.2 and 14.9 s, it then took 6.5 and 6.3 s. At that ratio a quiet machine would manage 1,000 in about 3 s, which was not measured.

**Why it was not kept.** It moves the limit, and does not remove it. Every read costs the thread a request and the test of two points, so for any client there is a burst that takes over 5 s.
Only refusing reads could prevent that, and P44 forbids it too. The attempt also gave the check of a round a second way to succeed, and one forged answer would undo the gain for its whole batch.

**The fix.** [Tiles](../tiles.md) remove the requests, the seals and the certificates, and their batch tests 80 sums in place of 2,000 points. A forged opening costs one more batch for each tile, and no single check.
`npm run bench:reads` times it against a real server.

**What is left.** Rounds that each lie in a tile of their own still cost a request and a signature each. So do those of the newest four minutes, and all at a mirror of the last release.
A thousand such still take over 5 s. [The package's manual](../../js/README.md#speed) has the figures.
P44 excludes none of these. Their tests charge 6 ms for each check on a fake clock, at servers with no tiles. So a fix that batches signatures would need a test with real proofs in their place.
