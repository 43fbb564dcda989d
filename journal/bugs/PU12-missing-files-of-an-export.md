# PU12: An export could not be read where a 404 has a `detail`

**State:** fixed. **Found by:** a tester. **Test:** `TestAnExportIsReadHoweverItsServerRefusesAMissingFile`, `js/test/tiles.test.js`

**How it showed.** `get` failed there. Both clients also failed where a missing file gets 400, or a page with 200.

**Cause.** Only a bare 404 or 403 sent a client on to the round's tile.

**Fix.** All those answers do. The tester's script now passes.

**Cost.** One more request before such a read fails.
