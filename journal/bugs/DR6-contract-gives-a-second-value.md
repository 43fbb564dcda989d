# DR6: The contract gave a verified round a second value

**State:** fixed. **Found by:** a review. **Test:** "an epoch that has given a value gives no other", in `evm/test/thieves.test.js`

**How it showed.** Every handover had been passed on, and the contract had given round 2 its true value. A proof that was made with the first committee's retired keys then got another, with no conflict (P99).

**Cause.** The contract remembered which certificates had passed, and not what an epoch had held.

**Fix.** It stores the root of each epoch that has given a value, and refuses another. The root fixes every value of the epoch, so it is enough, where the review had suggested the whole header.
A second root does not stop the contract, or any retired quorum could do that.

**Cost.** One more write to storage at an epoch's first round, which is about 22,000 gas, and one read at the others. A contract cannot be changed, so one that is deployed keeps the bug.
