# Running a lotto

[The guide](../docs/guides/lotto.md) told organisers to send every player a proof before the draw. A trial found that `draw prove` read and hashed the whole file for each,
so a million took six days (calculated from 0.54 s). Nothing listed the winning bets, and the page could run no lotto.

## All proofs

| option | why not |
| --- | --- |
| A file for each player | A million files cost more than their hashing, and a ticket's number is no safe file name. |
| One hidden list for all, as raffles have | Bets are easy to guess, so it would publish them. Each player would fetch 150 MB. |
| Lines that share one plan | They are a quarter smaller, but no released checker reads one. |
| **A whole proof on each line** | Chosen. |

Each node is hashed once and turned into text once, a page of 4,096 leaves at a time, so a proof is mostly twenty copies. One core writes 1 GB a second so, which is more than a mailer takes. We did not use a second.

These are whole commands on two cores, for a million random bets of 6 of 49, with three runs each. A separate script counted the same classes, and the released program accepted the last proof.

| command | seconds | peak memory |
| --- | --- | --- |
| `prove --all`, 2.03 GB to a file | 3.3 to 5.5 | 153 MB |
| the same, to nowhere | 2.4 to 2.8 | 152 MB |
| `prove --ticket` | 0.8 to 1.0 | 137 MB |
| `winners --json` | 1.1 to 1.2 | 138 MB |
| `commit --dry-run`, before and after bets were read with no slice of words and no set of all lines | 2.5 to 2.9, then 1.8 to 2.0 | 438 MB, then 283 |

**`commit` of a million names is still twice as slow as the release:** 1.2 to 1.3 s and 287 MB, against 0.6 to 0.7 s and 69 MB. With weights it is 1.7 to 1.8 s and 421 MB, against 0.7 to 0.8 s and 126 MB.
The profile is flat. Its largest part, at a quarter, is comparing names without case. Doing that for ASCII in a buffer gained no more than the noise, and was taken out. Reading the file into a buffer of its size saved 15 MB.
The rest would need an importer that holds no rows, which the search for sums forbids.

## Prize classes

A plan binds no table of prizes, and adding one would have changed the IDs on tickets. So a class is only how many numbers are right in each drum, and the organiser names the classes that win.
A name that the game cannot have is refused, since a slip would otherwise read as "nobody won". A bet that the organiser kept though it does not fit the game is always listed, as unread.
Guessing at it could take a part of its ticket for a number. Bonus balls and system bets were therefore left to the organiser, until [a plan could state them](bonus-balls.md).

## On the page

A lotto has two visits, days apart: one for the ID, and one for the bets. The first signs nothing, since any visitor of a link with a signature could register the plan with no bets.
It saves the plan and the key as files, because a lost key now voids a draw whose tickets are sold. The second takes all terms from that plan and none from the form. It is the only way to a closing time in the past, and it refuses to run while sales are open.

A ticket's code goes where an ID does, and shares its files, its verdict and its rule that green needs every file. The code comes only from the address or the box, never from a receipt.
The page needs a mirror for a ticket. It holds a bundle to that mirror's answer, but does not check one alone.

**What the pictures showed.** The search for names ignores spaces, so the ticket `T11` also found the bet `T1 1 2`. A bet is now found only by its whole ticket.
