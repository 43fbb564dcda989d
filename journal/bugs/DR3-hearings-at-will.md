# DR3: One unlisted colluder ordered hearings at will

**State:** fixed. **Found by:** a review. **Test:** `TestAnUnlistedPeerCannotOrderHearingsByRedialling`

**How it showed.** In a unit test, a peer that the list lacks made its link anew every 2 s. A healthy member then held 300 hearings in ten minutes, each with a call to everybody.

**Cause.** A hearing makes such a peer's link old, and so makes it a witness. So each new link called for one, and the pause between hearings began anew once none was wanted.

**Fix.** That reason has the same budget as a move has: eight hearings at first, and then one a minute (`addresses.NewHearingBudget`).

**Cost.** Beside such a colluder, an honest newcomer with no address waits up to a minute to count as a witness.
