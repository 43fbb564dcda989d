# PU13: Example raffles that closed together drew the same ticket

**State:** fixed. **Found by:** a tester. **Test:** "raffles that close together draw apart", in `evm/test/contracts.test.js`

**How it showed.** Eight raffles with one closing time, and ten entrants each, all drew ticket 7.

**Cause.** They had one round, and the die's label was always "raffle".

**Fix.** The label now comes from the network's ID and the raffle's address. It is public, so that `tallyglass game dice` still gives the same ticket.

**Cost.** Three words of storage in each raffle.
