# PH13: A true link or receipt was called damaged

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/given.test.js`, `cmd/tallyglass/testdata/draw_import.txt`

**How it showed.** The link had its sentence's full stop after it, and the receipt had been saved by an editor that adds a byte order mark.

**Cause.** Both went to the strict readers as they were.

**Fix.** The page and the command take those off where they read a link or a file. The libraries stay strict.
