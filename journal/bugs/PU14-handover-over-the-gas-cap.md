# PU14: At 600 members, a handover may not fit in a transaction

**State:** open. **Found by:** a tester. **Test:** `evm/test/large.test.js`

**How it shows.** When 199 of 600 members renew at once, `follow` runs out of Ethereum's 2^24 gas. The contract can then take no later round. A third of 300 members fits.

**Cause.** One call stores all the new keys and the whole roster.

**What is left to try.** Let the new keys be shelved beforehand, as those of the genesis are. Nothing was built.
