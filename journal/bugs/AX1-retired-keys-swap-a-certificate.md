# AX1: A retired quorum's keys could give a round other bytes, though not another value

**State:** fixed. **Found by:** a tester. **Test:** `TestRetiredKeysCannotSwapARoundsCertificate`, `TestNoRoundIsGivenUntilTheNextBlockSaysWhichSealWasKept`, `TestANextBlockThatRetiredKeysForgeIsAConflict`, `js/test/handovers.test.js`

**How it showed.** A server with a retired quorum's keys sealed a true block of that committee's time again, with other certificates of the same headers. Beside a prompt honest server,
`tallyglass get` printed round 1 with such a certificate 16 times in 24, and never with the honest server alone. The value was right each time, since the headers fix it. But all clients should get the same bytes (P2).

**Cause.** Since [X8](X8-two-seals-of-one-block.md), clients compared only headers. The two seals alone cannot tell a forger's from the members', or from one that a resume has left behind.

**Fix** (`client/kept.go`, `js/src/client/past.ts`). The chain names the seal that it has kept, since the first header of the next block hashes the certificates.
If any proved seal in a block's comparison pins another certificate than a round has, the client reads the next block's seal, and gives the round with the certificate of the seal that this names.
Retired keys may have forged the next block too. That changes its headers, so it is compared like any answer, and two versions are a conflict.
If no server gives the next block, or none has shown the seal that it names, the read fails as unavailable and a wait goes on. The client is not stopped, so X8 stays fixed.

**Cost.** There is none while the seals agree, but that a comparison now keeps its seals in memory. A block with two seals costs one more read and comparison, so a silent mirror delays it by another 0.75 s.
If a resume has left two seals of the newest sealed block, and its committee has a known successor, its rounds wait until the next block is sealed.

**What it does not reach.** An honest mirror must show its seals in time, as in [Q6](Q6-retired-keys-forge-their-past.md). A block whose committee has no known successor is not compared,
so after a resume its rounds may still come with either seal's certificates ([AX2](AX2-seal-in-memory-keeps-rounds-out.md)).

**What was run.** The tests fail without the fix, in both languages. Two small servers, each a process, then played a chain from the test kit: a forger, and an honest one that took 20 ms.
`tallyglass get` printed the other certificate 14 times in 24 before the fix, and the true one 24 times in 24 with it. The TypeScript client gave the other 6 times in 12, and then the true one 12 times in 12.

A review of the fix found no way round it. It did not play a swapped certificate.

A second tester ran `tallyglass get`, also with `--transcript` and `--wait`, at a forger from the test kit beside an honest server that took 20 ms. All 48 answers had the honest bytes, and the forger alone gave others.

**Later.** Both clients now also drop a seal that the next block's seal refutes, whether or not its committee has a successor (`TestASealThatAResumeHasReplacedGivesNoMoreRounds`).
