# LM2: A file passes with an entrant who looks like a sum

**State:** fixed. **Found by:** a tester. **Test:** `TestAnEntrantWhoLooksLikeASumIsNotPassedOver`

**How it shows.** Add `Zoe Kim,500` below eight entrants with 12 tickets, in a file that was imported. `draw verify` calls the draw valid, and lists her row as left out.
The same goes for a first row that may be a header. The plain list is not affected.

**The cause.** A plan does not hold its organiser's answers, so [a checker's tools try them](../importing-lists.md). They cannot tell her row from the money raised.

**The fix.** The plan [binds a hash of the file's cells](../importing-lists.md#binding-what-is-left-out) if anything was left out. A file passes only if it has that hash, or holds nothing but the list.
