# UC1: A ticket's round needed no majority

**State:** fixed. **Found by:** a tester. **Test:** `TestATicketsRoundWaitsForAMajority`, and in TypeScript "a checker gives no result from a round that is not confirmed"

**How it showed.** A relay and a Node checker each looked a series' ticket up, and got `registered`. All members then renewed their keys, two mirrors of three went down, and the third followed old copies of the members. The next look-up said `drawn`, with other numbers than the true chain's, in three runs of three (P28, P40, P83).

**Cause.** A client made only the round that a stamp names wait for a majority. A ticket's round can be any later one, and the checkers read it as a plain round, which goes on after 2.5 s. [RC3](RC3-draw-holds-up-its-block.md)'s fix had widened this to the later rounds of the stamp's own block.

**Fix.** Clients have `Confirm`, which holds a round until a majority or the pin holds its block. The checkers of both languages call it, and so do offices and relays through them, and `ticket run`. The page has one mirror, so it has nobody else to ask.

| option that lost | why |
| --- | --- |
| Make all later rounds strict once a stamp has parts | A series can last for years, and a relay's dice would stall with it. That was RC3. |
| Have the checker add its round to the client's set of drawn ones | That set is never emptied, and a relay's callers could fill it with a series' codes. |

**Cost.** With half of the mirrors away and no pin, a ticket's result waits for them, as a draw's does. Before, it did so only if its stamp was not yet confirmed.
