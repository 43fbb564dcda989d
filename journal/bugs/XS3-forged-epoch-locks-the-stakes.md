# XS3: A forged epoch locked a raffle's stakes up

**State:** fixed. **Found by:** a tester. **Test:** "a raffle whose true round the thieves have barred gives its stakes back", in `evm/test/thieves.test.js`

**How it showed.** Thieves of retired keys brought another round of a raffle's epoch before anybody had brought the true one. The draw was then refused for good, and so was a refund.

**Cause.** The fix of [DR6](DR6-contract-gives-a-second-value.md) holds an epoch to its first root. The refund of [KB1](KB1-retired-keys-and-the-contract.md) came only once the whole contract had stopped.

**Fix.** The contract's `barred` confirms that a proof fails for that reason alone. Anybody can show it to an undrawn raffle, which then gives its stakes back.

**Cost.** Such thieves can also end a raffle that is still undrawn after its epoch's true root is known. So its winner should draw before the committee retires.
