# VD3: A keno's titled stakes still counted as marks

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult`, `js/test/importer.test.js`

**How it showed.** The header was not heeded if it had tabs or spaces, an empty first title, or a date above it. Among numbered tickets, a bet with none lost its first mark.

**Cause.** [UD4](UD4-keno-counts-other-columns.md) cut titles only at signs, and stopped at the first word with a digit. Any numbered tickets turned off the test for a missing one.

**Fix.** Every row above the first bet is read, cut as that bet is, from its ticket's column on. A number of the drum is a ticket only if it is in that column and the tickets count up from about 1.

**Cost.** Between spaces or tabs, unknown words with no numbered titles are taken for the game's name, a case of [LM1](LM1-row-like-an-entrant.md). "Ticket No. Numbers" gets a question there.
