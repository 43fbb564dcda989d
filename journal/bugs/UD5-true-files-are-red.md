# UD5: The page was red for files that it had saved itself

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/lotto.test.js`, `cmd/tallyglass/testdata/guide_tickets.txt`

**How it showed.** A lotto's announcement, link, proofs of entry or bets by class made it red. So did a series' plan, for any draw but the first.

**Cause.** Whatever the page did not know was a list, and every plan or ticket had to be the very one that was looked up.

**Fix.** The first four are amber, and are named for what they are. A series' ticket with no result serves each of its draws, also in `ticket find`.

**Cost.** The page does not check those four, so it is green only once they are removed.
