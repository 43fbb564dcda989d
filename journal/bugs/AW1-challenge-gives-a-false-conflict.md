# AW1: A server without keys could stop a client with a false conflict

**State:** fixed. **Found by:** a tester. **Test:** `TestASecondSealOfTheSameHeadersStopsNoClientThatHoldsTheFirst`, `js/test/handovers.test.js`

**How it showed.** On a real devnet with one renewal, a listed server showed a second seal of the first block, with the same headers, and passed everything else on.
Beside an honest mirror, that stopped `tallyglass get` with a conflict in 1 run of 5, and the TypeScript client in 2 of 5. It stopped neither without that seal.
Anybody may have kept such a seal from before a resume. In this run it was made with the members' keys, and no resume was played.

**Cause.** The fixes of [TB9](TB9-kept-forged-seal.md) and [X8](X8-two-seals-of-one-block.md) were written side by side. X8 made other pinned certificates no conflict, and TB9 added a second comparison in which they were one.

**Fix.** That comparison goes by the headers too. It is now one step with that of [AX2](AX2-seal-in-memory-keeps-rounds-out.md): a proved seal of the same headers takes the held one's place, and one of other headers is a conflict. That costs nothing more.

**Run.** Both tests fail without the fix, and pass with it. With it, every one of the same reads on a devnet succeeded.

Another tester's real server showed a second seal, before and after a renewal. All 40 runs of `get`, 120 reads in Go and 96 in TypeScript succeeded.
