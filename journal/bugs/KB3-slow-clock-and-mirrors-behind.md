# KB3: A slow clock goes unseen if every mirror is as far behind

**State:** open. **Found by:** a review. **Test:** `TestASlowClockIsSeenThoughEveryMirrorIsAsFarBehind`, which is expected to fail; `TestOneCurrentMirrorShowsASlowClock` and `js/test/survey.test.js` for what is fixed

**How it shows.** A match or a lock is accepted after its deadline, or a draw gets a closing time that has passed.

**What is fixed.** For matches, locks and `/next`, *one* mirror that was behind was enough, however many were current. They asked for the latest round, and a client takes the first that is current by its clock.
They now ask every mirror, as `draw commit` did already, in both languages. That costs one request to each mirror in 10 s, and up to a second's wait in 10 s if one is silent. A mirror that takes longer is not heard.

**Why the rest cannot be.** If the clock is d slow and every mirror replays the chain d late, all that the reader sees is what it would rightly have seen d earlier. So no rule that only reads can refuse the one and accept the other.
It takes a challenge that the members sign, and the only one is a claim, whose stamp takes two blocks. That is 40 times a match's time to accept, 128 fit in a block for 40,000 clients,
and it bounds the time only to a block, and not at all after a halt (all calculated). A registered draw is such a claim itself, so its stamp shows afterwards that it was late.
[The page's entry](../files-and-time-on-the-page.md#2-the-closing-time) weighs sending one first.
