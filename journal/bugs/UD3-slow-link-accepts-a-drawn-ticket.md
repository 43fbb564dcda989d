# UD3: A buyer with a slow clock and a slow link accepted a drawn ticket

**State:** fixed. **Found by:** a tester. **Tests:** `TestABuyerWithASlowClockRefusesAClosedTicket`, `js/test/survey.test.js`

**How it showed.** With a clock two minutes slow, and answers that took 1.1 s, a current mirror's round was not heard.

**Cause.** The survey of the clock ended after a second, even if it had heard nobody. [TG3](TG3-buyer-accepts-a-drawn-ticket.md) made up for that with another read, which [YA1](YA1-accept-hangs.md) then cut to 2 s.

**Fix.** In both languages, a survey gives up silent servers after a second only once one has answered. Until then it has 10 s. In Go a caller's context now ends its wait.

**Cost.** If every mirror is silent, an accept takes up to 12 s, and not 3. The clock alone then decides, as in [KB3](KB3-slow-clock-and-mirrors-behind.md).
