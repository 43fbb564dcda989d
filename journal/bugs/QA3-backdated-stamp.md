# QA3: In TypeScript, retired keys could forge a stamp for any later draw

**State:** fixed. **Found by:** a tester. **Test:** `js/test/registry.test.js`

**How it showed.** One server of three held a retired quorum's keys, and the two honest ones answered in 20 ms. In 5 runs of 12, the TypeScript client's `stamp` gave a rival claim, in a block of the committee in office.
The page and the check of a receipt verify stamps with the same function.

**Cause.** As in [QA1](QA1-backdated-pin.md), the forger gave the certified header an epoch of its own time. The registry's specification requires that epoch to be in the next block, and Go checks it.
TypeScript did not, and no vector broke that rule alone.

**Fix.** `checkStamp` makes the check, and the vectors have such a stamp. It costs nothing, and no format has changed.

**Run.** With the fix, all 12 runs gave the true claim, as they did before it without the forger. The new vector fails without the fix.
