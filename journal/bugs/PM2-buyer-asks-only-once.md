# PM2: A buyer refuses an open postmarked ticket while its mirrors restart

**State:** open. **Found by:** a load test. **Test:** `TestABuyerWaitsForARestartedMirrorWhileItsTicketIsOpen`, expected to fail

**How it shows.** While all of a buyer's mirrors restart, `Accept` fails with `ErrUnavailable`, though they may be back before the ticket closes.
[Two runs](../the-whole-target.md#the-tickets-that-failed) that crashed all 40 mirrors lost 48 of 452,592 tickets, and the first error at each machine was this one. No verdict is wrong, and the buyer may call again until the ticket closes.
[Two more](../the-whole-target.md#on-the-final-product), on the final product, lost 312 of 452,473.

**Cause.** `Accept` needs a current, confirmed round, and asks for it once. A restarted mirror answers 503 until it has caught up, and `Latest` ends as soon as all have refused.
In the test the mirror refuses for only 0.1 s, and the buyer gives up at once, with 2.7 s left. `Find` asks in the same way before the ticket's round. By reading, so does TypeScript's checker.

It is not [KB13](KB13-draws-wait-for-a-majority.md), where going on would need a weaker proof. Here the same proof comes a moment later.

**Wrong guess.** We first blamed `latestWait`, which is 2 s. That bounds only a wait for silent mirrors or for confirmations, so a longer one would not help.

**What is left to try.** Let the ticket's closing second end the wait, and ask again until then. A loop in `acceptPostmarked` with pauses of 250 ms turned the test. It was not shipped, nor run under load.
Waiting for the next round on the client's streams would be kinder than a crowd's polls to mirrors that have just started.
Neither saves every ticket. A buyer has 1 to 3 s, and after those crashes every client was on time only within 3.5 s.
