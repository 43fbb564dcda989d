# LM2: A file passes with an entrant who looks like a sum

**State:** open. **Found by:** a tester. **Test:** `TestAnEntrantWhoLooksLikeASumIsNotPassedOver`

**How it shows.** Add `Zoe Kim,500` below eight entrants with 12 tickets, in a file that was imported. `draw verify` calls the draw valid, and lists her row as left out.
The same goes for a first row that may be a header. The plain list is not affected.

**The cause.** A plan does not hold its organiser's answers, so [a checker's tools try them](../importing-lists.md). They cannot tell her row from the money raised.

**What would mend it.** The plan could bind a hash of the imported file, which is a new field that released checkers refuse. Or checkers could answer for sums too, as they do for
other rows, and then no file with a total would check out without a flag.
