# Matches with hidden cards

## The problem
The guides suggested an unregistered draw for each match. With its plan and list, any player could print every card. A server's own generator hides the cards, but lets the server choose them.
[A match](../docs/GAMES.md#2-matches) mixes both: the server's secret hides the deal, and a round that comes after the commitment keeps the server from steering it.

## Options
| option | why not |
| --- | --- |
| Each player adds a seed, by commit and reveal | The last to reveal can walk away, so every player gets the server's option. |
| Mental poker | It hides the cards from the server too, but needs every player for every card. |
| Registering each commitment on the chain | It would prove the time to third parties, and give a name only one commitment. But the beacon takes two claims a second, and 11 minutes for each. |
| Locking the secret to a later round, so that the server cannot keep it | Nobody can check beforehand that the file holds the secret, and a match that overran would show every hand. |

## Only the player can know that it came in time
A commitment that is made after its round looks like any other, and its secret can be ground until the deal is perfect. So the player's clock is the whole defence.

- **The margin is a period and 2 s.** Colluders can learn a value a period early, and the rest is for the clock. With 3 s for delivery, cards come 7 to 9 s after the commitment. A server can commit to the next hand during this one.
- **"Does the round exist yet?" is the wrong test,** since colluders may know an overdue round in a halt. The latest round is used only against the clock: it can show that the clock is slow, and never excuse a late commitment.
- **The wait for that round is taken off only up to 2 s.** Taking off all of it is the exact bound, but a mirror that answered a minute late would then hide a clock that is a minute slow.
- **The check is hard to skip.** A secret gives cards only through an accepted `Match`, or through a `Server` that holds the commitment's private key. `Accept` takes no time as an argument. A saved match has a shape of its own, so a commitment cannot be passed off as one by mistake.

## Different commitments for different players
No player can see this alone, so `Compare` takes another player's commitment. The signature and the name make two of them a proof. Without a signature a player could forge the second one,
and could not prove that a server owed a secret. Ed25519 is checked as everywhere else in the project, with a vector that passes only with the cofactor: otherwise a server could sign so that a player accepted and a judge did not.

## What is left
A server that walks away gets a new deal, if the rules give it one. With k free retries of an even game it wins 1 − 2^−(k+1). No protocol between these parties can stop that, so the guide tells studios to count it as the server's loss.

## How the libraries catch a slow clock

The user's clock decides [a round's deadline](../docs/GAMES.md#4-the-deadline).
The libraries then ask for the latest round, and refuse if there is no current one. They also refuse if its due time, less the wait for it or 2 s if that is less, is not before
the deadline. They also ask every mirror, at most every 10 s, and add to the clock whatever any round proves it to be slow by.
That catches a clock that is far behind, unless all the mirrors that answer within a second are just as far behind.
