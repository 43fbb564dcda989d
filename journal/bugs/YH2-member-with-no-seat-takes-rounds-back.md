# YH2: A member with no seat, an old disk and a slow clock took rounds back

**State:** fixed. **Found by:** a review. **Test:** `TestAMemberWithNoSeatTakesNoSingleAnswerForTheNewestRound`

**How it showed.** A newcomer returned on a snapshot, with its clock as old, while its mirrors were down. It had served round 412, and now called 353 the latest, and gave 404 for 412. That breaks P13 and P14.
It showed in two starts of two. With mirrors in reach, or about 200 rounds behind, it gave 503.

**Cause.** Since [S3](S3-wrong-clock-at-start.md), such a member counted as caught up once it had copied any round. But a message holds only 128, and by its clock the next was not due, so it asked for no more.

**Fix.** It now has the rule of a member with a seat: over f others must have shown that they are no further. Here a message that is not full shows that. Until then it asks all of them, whatever its clock says.

**Cost.** After a start, a newcomer or a leaver asks every peer until it has those answers, which comes with the next round. One that reaches only f gives 503 for `latest`.
