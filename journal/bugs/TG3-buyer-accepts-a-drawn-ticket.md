# TG3: A buyer with a slow clock accepted a ticket that was drawn

**State:** fixed. **Found by:** a tester. **Tests:** `TestABuyerWithASlowClockRefusesAClosedTicket` and `js/test/ticket.test.js`

**How it showed.** With a clock 10 s slow, one checker called a ticket drawn and then accepted it. A seller could have offered only losing tickets.

**The cause.** Accepting read only the machine's clock. Matches and locks also compare that with the mirrors' rounds.

**The fix.** In both languages, a buyer adds as much as the latest round, or any mirror's, proves its clock to be slow. Asking all mirrors alone was not enough: a new client must also fetch a seal, and on a slow link that does not fit in the survey's second.

**The cost.** Accepting reads the latest round, even for a ticket of a batch, and asks each mirror once in 10 s. If no mirror gives a newer round, the clock alone decides, which is [KB3](KB3-slow-clock-and-mirrors-behind.md).
