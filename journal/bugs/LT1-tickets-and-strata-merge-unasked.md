# LT1: Two tickets, or two strata, became one unasked

**State:** fixed. **Found by:** a tester. **Tests:** `TestTicketsThatDifferOnlyInCaseAreNotMergedUnasked`, `TestAStratumDoesNotTakeALongerNameUnasked`, `js/test/importer.test.js`

**How it showed.** With `--lines`, the tickets `aX` and `Ax` were one, so each holder got the other's bets. A stratum `North` was also drawn from the county `North East`.

**Cause.** Tickets are compared in any case, and `--lines` dropped the doubt about a repeated one. A stratum holds every name that begins with its own and a space.

**Fix.** The importer asks about a ticket that is written in two ways, which costs `--lines` one more pass over the tickets. It also asks if a name has several columns, and a stratum's is only the start of the first. No format changed.
A name in one column does not show where its stratum ends, so the guide states that limit.
