# Announcing an ID

A lotto's plan binds its bets, so it is registered after closing. Its stamp then cannot show that the ID is older, and the page asked every player to vouch for that ([PH7](bugs/PH7-honest-lotto-not-shown-fair.md)).
A player has only the ID, so the proof must be found from it. Members should need no change.

| option | why not |
| --- | --- |
| Register the terms early under the draw's own ID | Only the first claim counts, and an ID's window opens at its closing time. |
| A second claim at one of a grid of minutes, which a checker tries | A window has four hours. A week of sales is about 79 look-ups of up to 79 KB each (calculated). |
| A second claim, whose minute is in the part of the plan that comes with the bets | The ID would stay as it was. But an organiser who forgot the minute would lose the proof for good, unseen, and a second run could make a rival plan. |
| A second claim, whose minute the organiser types into both commands | One more thing to lose, and with it the draw. |
| **A second claim, whose minute the ID fixes, and which `commit` finds again** | Chosen. |

The minute is 21 bits among [the label's traits](bonus-balls.md). The rest of the label does not depend on it, so `PlanFor` tries each minute with one hash. A month is 43,200 tries, and a slip in the flags costs all two million.

**In time** means that the announcement's round is due by the closing time. Its block was sealed before that round, so this is stricter than the test for a late plan. Like that test it counts blocks, so during a halt a block can be made later than its time.
It gives an announced lotto the standing of a raffle that was registered in time, and no more: an organiser can still announce many IDs, so the verdict still tells a player that it is their draw only if they had the ID.

**The default.** The page and the relay announce by themselves. `draw id` needs `--announce`, since the released one promises the same ID for the same flags, and sends nothing. It says so when the flag is left out.
The command and the relay give no ID until the chain holds it. The page shows it at once, says whether the chain holds it, and goes on sending at the next visit.

**A failure costs only the date.** If the announcement cannot be fetched, the draw is shown as late, as before. A receipt with a false one is refused.
