# T9: A given committee did not guard the client's chain

**State:** fixed. **Found by:** a tester. **Test:** `does not connect if no server gives the committee that it was given`, `has a chain that verifies nothing, and offers no progress, before it holds the given committee`

**How it showed.** `connect` succeeded though no server gave the committee that it was told to require. `verifyReceipt` with that client's chain then accepted a receipt that retired keys
had forged, and `chain.progress.committee` offered the genesis for keeping. The page's half of this bug is T9b.

**The cause.** The client held the requirement, and its chain, which callers use directly, knew nothing of it.

**The fix.** The `Lineage` holds it. Until it has that committee, every check fails as `unknown`, and so does `progress`. That covers `new Client` too. `connect` fails if no server leads to the committee.

**The cost.** The requirement stays on a chain that is shared with other clients.

Both tests fail on 023d439. The tester's case passes over real sockets, and so does its control.

A second tester read the change for a check that passes without the required committee, and found none.
