# YH3: `watch` warns of a sound export

**State:** open. **Found by:** a review. **Test:** `TestWatchFindsNoFaultWithASoundExport`, expected to fail

**How it shows.** On an export behind a plain web server, `watch --from 1` logs "no valid answer" with status 404, and then prints the right rounds.

**Cause.** The Go client asks for the single round first, and reports its 404 before it has tried the tile. The command cannot tell that from the 404 of a tile which the export lacks, of which it must warn. No fix was tried.
