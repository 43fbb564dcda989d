# UD1: The page gave a series a deadline that was a day too late

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/keeping.test.js`

**How it showed.** While a mirror dropped its claim, a series' card said "You have until" tomorrow. Its organiser came back minutes later, and it was void.

**Cause.** The page took the first draw's time for the deadline. But a series' claim has the 256 blocks of the minute in which it was made.

**Fix.** It gives the earlier of the two. The command names no deadline.

**Cost.** None.
