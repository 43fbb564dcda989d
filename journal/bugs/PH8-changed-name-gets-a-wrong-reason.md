# PH8: A changed name was blamed on a header or a carriage return

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/given.test.js`, `cmd/tallyglass/testdata/draw_import.txt`

**How it showed.** One name was changed in the organiser's own file. The page said that the header had no column "name".

**Cause.** The reason shown was why the file is no plain list, which it never had to be.

**Fix.** For an imported list, a fault in a line gives way to the importer's reason.
