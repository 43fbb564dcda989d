# UF3: The page closed a draw by a slow clock, though it had shown a later round

**State:** fixed. **Found by:** a review. **Test:** `web/test/organise.test.js`

**How it showed.** A reviewer asked whether the page shares the mistake of [CM2](CM2-old-latest-hides-a-slow-clock.md). It has only one mirror, so there is no other that it could have asked. But a test found a like case.
The clock was five hours slow, and the page was showing current rounds. Its mirror then said that the latest round was overdue. A draw that was to close in an hour had closed four hours before.

**Cause.** The check of [TB6](TB6-page-closes-by-a-slow-clock.md) uses a new client, which knows none of the rounds that the page has verified. It went by that one answer.

**Fix.** The page goes by the latest of three times: its clock's, that answer's, and the due time of the newest round that it has shown. That costs nothing.

**What it leaves.** If the mirror has been as far behind as the clock for the whole visit, nothing can show that, as in CM2.

**What was run.** The test fails without the fix in Chromium, and passes with it in Chromium and Firefox, on a real network.
