# VD4: A quick mirror that was behind hid a slow clock

**State:** partly fixed. **Found by:** a tester. **Tests:** `TestAQuickMirrorThatIsBehindDoesNotHideASlowClock`, `js/test/survey.test.js`

**How it showed.** A buyer with a slow clock accepted a drawn ticket. One mirror was as far behind, and the current one took 1.1 s.

**Cause.** Any one answer cut the survey of [UD3](UD3-slow-link-accepts-a-drawn-ticket.md) to a second.

**Fix.** As in a hearing, the rest have 2.5 s unless most have answered. A buyer reads the latest round during the survey, and no longer before it.

**Cost.** With half of the mirrors silent, a match or a lock waits 2.5 s once in 10 s, and not 1 s.

**What is left.** A current mirror that is slower still cannot be told from a dead one, and waiting for that would stop all sales. This is a case of [KB3](KB3-slow-clock-and-mirrors-behind.md). `TestAVerySlowMirrorShowsASlowClock` is expected to fail.
