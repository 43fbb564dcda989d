# CL4: A watch on an export hung at the end of a tile

**State:** fixed. **Found by:** a tester. **Test:** `TestAWatchOnASlowExportGoesOnToTheNextTile`, `js/test/tiles.test.js`

**How it showed.** After a slow first read, `watch` printed rounds 116 to 120 and no more.

**Cause.** Rounds near the feeds were left to them, though an export has none. TypeScript had the same rule.

**Fix.** A waiter reads a round whose tile should be whole, if a server has refused a stream as a missing file. The tester's script now passes.

**Cost.** None.
