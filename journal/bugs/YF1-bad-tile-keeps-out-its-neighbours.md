# YF1: One bad tile of an archive kept its neighbours from being fetched

**State:** fixed. **Found by:** a tester. **Test:** `TestABadTileOfAnArchiveKeepsNoOtherFromBeingFetched`

**How it showed.** Only an `--archive` had the oldest rounds, and its tile 11 was missing, or had a wrong byte. After 45 s a mirror still answered 503 for rounds of tiles 10 and 12, which were sound.

**Cause.** A request spans several tiles, and failed whole if one did. The next began at the same record, and so failed too.

**Fix.** An archive that lacks a tile answers as a mirror with a hole does, with the newest run that it holds.
A wrong byte shows only when the whole answer is checked. So what an archive has once denied, it is asked for one tile at a time.
Checking each tile as it arrives would have checked all of a sound archive twice, and outside the fetcher's limit on cores.

**Cost.** None for a sound archive. A damaged tile's neighbours come only in the second sweep, after the rest of the past. A missing tile is asked for in each sweep.

**Runs.** The test's three cases fail without the fix. In the first case, played again both ways, only tile 11 stayed missing.
