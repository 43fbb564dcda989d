# X8: Two seals of the same block stopped a client with a false conflict

**State:** fixed. **Found by:** a review. **Test:** `TestTwoSealsOfOneBlockAreNoConflict`, `js/test/handovers.test.js`

**How it showed.** If a resume replaces a certified block, the new one may pin other certificates for the block before. Anybody may have kept the first seal. Once that committee had retired,
a listed server that showed it stopped the Go or TypeScript client for good, though every header and value was the same in both.

**Cause.** The comparison of [Q6](Q6-retired-keys-forge-their-past.md) took an epoch's pinned certificate to stand for its header. A certificate fits only one header, but a header can have many certificates.

**Fix.** Both clients compare the headers, which fix the values and the draws. The vectors of seals have one more case.

**What was run.** The tests were seen to fail without the fix, in both languages. The case was not played on real processes.

A second tester could not change a value with retired keys, but could change a round's certificate ([AX1](AX1-retired-keys-swap-a-certificate.md)), and keep a block's rounds out ([AX2](AX2-seal-in-memory-keeps-rounds-out.md)).
