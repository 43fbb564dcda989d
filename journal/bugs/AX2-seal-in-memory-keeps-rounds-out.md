# AX2: A seal in a client's memory kept out every round of its block

**State:** fixed. **Found by:** a tester. **Test:** `TestASealInMemoryGivesWayOnlyToAnotherOfTheSameHeaders`, `js/test/handovers.test.js`

**How it showed.** One server showed a second seal of a block, as a resume can leave behind ([X8](X8-two-seals-of-one-block.md)), and no valid round. `tallyglass get` then called the honest server's round invalid, in 7 reads of 12.
A client that runs on would do so for as long as it kept that seal.

**Cause.** A client held every server's rounds to the first seal that it had verified.

**Fix.** If a round's certificate is not the pinned one, both clients ask that round's server for the seal. They take it in place of theirs only if it is valid, has the same headers, and pins that certificate.
So the value cannot change, and a server without keys still cannot swap a certificate.

**Cost.** A false certificate costs one more request and check. If a block does have two seals, one client may give a round's bytes in both forms ([AX1](AX1-retired-keys-swap-a-certificate.md)).

**What was run.** Both tests were seen to fail without the fix. With it, all 12 reads succeeded.

Another tester's real server showed a second seal, before and after a renewal. All 40 runs of `get`, 120 reads in Go and 96 in TypeScript succeeded.
