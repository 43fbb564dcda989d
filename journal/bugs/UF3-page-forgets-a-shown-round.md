# UF3: The page closed a draw by a slow clock, though it had shown a later round

**State:** fixed. **Found by:** a review. **Test:** `web/test/clock.test.js`

**How it showed.** A reviewer asked whether the page shares the mistake of [CM2](CM2-old-latest-hides-a-slow-clock.md). It has only one mirror, so there is no other that it could have asked. But a test found a like case.
The clock was five hours slow, and the page had shown a round of the last minutes. Its mirror then said that the latest round was overdue. A draw that was to close in an hour had closed four hours before.

**Cause.** The check of [TB6](TB6-page-closes-by-a-slow-clock.md) uses a new client, which knows none of the rounds that the page has verified. It went by that one answer.

**Fix.** The page goes by the latest of three times: its clock's, that answer's, and the due time of the newest round that it has shown. That costs nothing.

**What it leaves.** If the mirror has been as far behind as the clock for the whole visit, nothing can show that, as in CM2.

**What was run.** The test fails without the fix in Chromium, and passes with it in Chromium and Firefox, on a real network.

A second tester gave the page a clock that was eight minutes slow, and a mirror that then called the latest round overdue or gave an old one. The closing time was right in three cases of three. The fix can use only the rounds that the page
has shown. If the slow clock is before the genesis, as in the test, the page shows them from round 1 on. A click meanwhile, beside a mirror that lies about the latest round, still chose a time up to 12 minutes in the past.

**Second fix.** If the clock and the beacon disagree, the page now has the members confirm the time with a new claim. [The journal](../files-and-time-on-the-page.md#2-the-closing-time) has the options, and what is left.
With a clock one hour slow on a chain five minutes old, none of six draws closed in the past, beside a lying mirror or an honest one.

**Third fix.** A mirror with just the clock's delay cannot be found out before a stamp comes. Such a draw is now never green by itself, even from its bare ID, and `draw commit` fails for it.
