# KB23: A stranger can fill every block

**State:** open. **Found by:** a review. **Test:** `TestAFloodLeavesAPlaceForAnOrganiserWhomNobodyHasListed`

**How it shows.** One stranger can take all 128 places of every block. The ID of an organiser whom no operator has listed is void after four hours.

**Cause.** A claim costs nothing, and a maker cannot tell one stranger's many keys from many organisers.

**What is left to try.** Nothing has been tried. A claim that has waited for longer could go first, though a stranger's can wait too.

**A later trial, not shipped.** Ranking claims by how many seats offer them passed the test, but an adapted flood beat it.
