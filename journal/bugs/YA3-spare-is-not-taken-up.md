# YA3: An office did not register a batch of which only the spare was left

**State:** fixed. **Found by:** a tester. **Test:** `TestABatchOfWhichOnlyTheSpareIsLeftIsTakenUp`, `js/test/folder.test.js`

**How it showed.** `waiting` was removed, and the office killed. The next left the tickets pending until somebody asked for one, in both languages.

**Cause.** An office that opens listed only `waiting`.

**Fix.** It also takes up each spare that has no file in `done`.

**Cost.** One `stat` for each batch of the last week, at each opening.
