# DT11: Two ditto marks swallowed the entrants between them

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`

**How it showed.** Three of seven entrants vanished from a typed table with one short row.

**The cause.** A joined record was doubted only if every line had all its separators.

**The fix.** It is doubted if each quote was all of its cell, or if two lines, or one inner line, could be rows.

**The cost.** An address of three lines with a comma may be asked about. Asking for any later line would have doubted most American addresses.
