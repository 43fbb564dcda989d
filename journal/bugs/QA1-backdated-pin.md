# QA1: Retired keys could seal any later block

**State:** fixed. **Found by:** a tester. **Test:** `TestRetiredKeysSealNoBlockAfterTheirTime`, `TestVectors`, `js/test/beacon.test.js`

**How it showed.** One server of three held a retired quorum's keys, and the two honest ones answered in 20 ms.

- `get` printed a forged value for a round of that committee's last block in 5 runs of 20, and the TypeScript client gave it in 2 of 12.
- For a round of the committee in office, a client kept the false seal and refused every honest answer, in 9 runs of 20 and in 6 of 12.
- A real mirror that followed the forger stored a block of the committee in office, with other values and a certificate of zeros, and served a forged round from it. Members check fetched seals with the same code.

**Cause.** A seal rests on one certificate, that of its `pin`, and the epoch in `pin` says which committee must have signed. Nothing tied that epoch to the block's, in the specification or in either language.
So the forger signed a `pin` with epoch 0, whose previous field named a later block. The comparison of [Q6](Q6-retired-keys-forge-their-past.md) did not apply, since it takes such a block to be sealed by the committee in office.

**Fix.** A seal's headers, with `pin`, must be of consecutive epochs (`Chain.CheckSeal`, `checkSeal`, and section 8 of the specification). Stamps in TypeScript had the same gap, which is [QA3](QA3-backdated-stamp.md).

**Cost.** None. Every seal that members make passes, and no format has changed. Other verifiers must add the check, and the vectors have two more invalid seals for that.

**Run.** With the fix, 40 runs of `get` and 24 reads in TypeScript all succeeded, none with the forged value, and the mirror refused the seal. So they did before the fix when the forger left `pin` alone.
The tests fail without the fix, in both languages.
