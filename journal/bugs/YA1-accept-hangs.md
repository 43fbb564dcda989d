# YA1: `ticket accept` hung while one mirror of two was down

**State:** fixed. **Found by:** a tester. **Test:** `TestABuyerWaitsForNoConfirmationsOfTheLatestRound`, `js/test/ticket.test.js`

**How it showed.** It gave no answer in 164 s, for a ticket that closed within seconds.

**Cause.** [TG3](TG3-buyer-accepts-a-drawn-ticket.md)'s fix read the latest round with no limit, and the command's client waits for a majority.

**Fix.** That read gets 2 s, in both languages. The survey that follows needs no confirmations.

**Cost.** With half of the mirrors down, each accept takes 2 to 3 s.
