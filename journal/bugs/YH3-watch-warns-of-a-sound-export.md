# YH3: `watch` warned of a sound export

**State:** fixed. **Found by:** a review. **Test:** `TestWatchFindsNoFaultWithASoundExport`, `TestOnlyAMissingTileIsReportedOfAnExport`

**How it showed.** On an export behind a plain web server, `watch --from 1` logged "no valid answer" with status 404, and then printed the right rounds.

**Cause.** The Go client asks for the single round first, and reported its 404 before it had tried the tile. At a slow export it also asks for a stream, and reported that 404 too.

**Fix.** A 404 or 403 for a round, a range or a stream is not reported if the round's tile should be whole (`isLeftToTile`). If the tile is missing too, its own read is reported.

**Cost.** `WithReport` does not hear of such a refusal when another server gives the round. A web server that answers a missing file with 400 or with a page is still reported, since a broken mirror looks the same.
