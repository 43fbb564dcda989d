# Roles, counts, typed tickets, and bets at any size

## The problem, and how we knew
A trial of `e9cccf82`, as a new user would make it, found lists that gave other entrants than their author meant, with no question:
[PH4](bugs/PH4-role-taken-for-a-title.md), [PH5](bugs/PH5-counts-are-drawn.md) and [PH6](bugs/PH6-typed-tickets-and-broken-cells.md).
It also bound five million bets with three slips that a small file is refused for ([US2](bugs/US2-large-file-of-bets-is-not-checked.md)).

Every new question has a price, since a script that met none before is now refused. So each rule below was held to the shared cases, and to generated lists that are sound.

## A role is no title
| option | outcome |
| --- | --- |
| Forget the words Player, Team and Participant | Not built. Every table headed "Player, Club" would be asked about. |
| Doubt a word that comes again in its column | It finds the twelve participants, but not "Ann Lee, Player" above a coach and a referee. |
| Also doubt it after any other text, unless figures stand below | Built first. It asked about "Employee, Team" and "Employee Name, Team", two of the shared cases. |
| **Also doubt it after a cell that is shaped like those below, and has no known word** | Chosen. No earlier case changed. |

## A count is found by counting
| option | outcome |
| --- | --- |
| Know the words: Anzahl, Count, Nombre | Not built. Each language has its own, and Excel's are translated. |
| Doubt every number in a column of words | Not built. A column of rooms, such as 7, 1a and 2b, would get a question for each bare number. |
| Give the other rows the amount 1, and search for sums | Not built. That search is tuned to distrust small sums, which counts mostly are. |
| **Doubt the few numbers in a column, if at least two and at least half are the size of their group** | Chosen. A count that is out of date, and the count of all, come with the others. |

It found every count, and doubted no pupil, in 300 generated tables of 2 to 7 classes. Of 2,000 sound lists in which a fifth of the rooms were bare numbers from 1 to 12, it doubted 13 (both measured).
Where the classes are numbers themselves, only a count that names its class is found. Groups of one or two rows prove nothing, so a list of only those is still drawn with its counts.

A wrong guess: we took "1a" for plain text. The importer reads it as 1 of the unit "a", so such a column is also offered as the tickets. That question is harmless, and stays.

## Tickets beside a name
A question for each such row could only keep "Ann Lee x3" as a name with one ticket, or drop her, and neither is meant. So the one question about tickets has a further answer, `in-name`.
Sums, repeats and zeros then work as they do for a column. "Ann: 5" is also the shape of a footer, so it takes two such rows to ask. "Ann 3" is not asked about, since "Team 3" and "Schalke 04" are names.

## A pasted cell with a line break
A spreadsheet quotes such a cell even when it copies one column, where no tab shows that the text is a table. Asking would have taken two questions, for the separator and then the header.
So that text is read with tabs. Three lines or more between quotes are still asked about, as rows that a stray quote may have joined.

## Plans that were made before
Each rule changes which answers give which list. So the search for a plan that does not say how its file was read uses the rules without them (`asksLess`), and finds what it found before.

## Bets at any size
| option | outcome |
| --- | --- |
| Lift the import's limit for bets | Not built. It holds the file, its rows, its entries and a map of tickets at once. |
| A second, quicker checker for large files | Not built. Two checkers would drift apart, which is how this bug began. |
| **Give the plain list to the import's own check, 32,768 bets at a time** | Chosen. Repeated tickets are first found across the whole list, with the table that names use. A test holds both ways to the same doubts. |

These are medians of three alternating runs, on two cores of a busy machine.

| work | `e9cccf82` | now |
| --- | --- | --- |
| `draw commit --dry-run` of ten million bets (290 MB) | 11.1 s and 0.66 GB, unchecked | 20.2 s and 1.6 GB |
| importing a million names; a million rows with tickets | 1.03 s; 1.86 s | 1.10 s; 1.91 s |

The check costs 1.4 µs of CPU for a bet, and runs on every core. It runs after the hashing, and not with it. The first form of the search for typed tickets made imports 10 to 20% slower, until it looked for the signs first.

## An independent test
The lists of both trials gave the right questions. A tester's own lists found four more that gave the wrong entrants unasked. All are now shared cases, and no earlier case changed.

| list | what happened | the rule now |
| --- | --- | --- |
| "Ann Lee, Email" above "Phone" and "Email" | Ann was the header. | Any known word that comes again in its column settles nothing, be it a role or not. |
| "Ann Lee, Team", where the last name had one word | Ann was the header. | A cell's shape is compared with most of those below, and not with the last. |
| "ann@x.org x3", "@ann x3" | One ticket. | Only an address with nothing beside it is spared the patterns. |
| "Bo Wu 3 tickets", "Bo Wu x3 tickets" | One ticket. | They have a pattern. |

A role in the first column that comes only once is still taken for a title, since "Player, Ann Lee" is shaped just like "Player, Home Club". The row is shown as the header.
Plans now state `in-name`, so a later release must not change what these patterns give.

Thirteen files of bets were each tried small and too large to import, with a byte order mark, CRLF, commas, quotes, a header and so on. No slip passed at either size. Only the large ones refuse tabs, UTF-16 and a no-break space, and they name the line.
Cells of 200,000 characters that nearly fit the new patterns took at most 0.4 s in TypeScript (measured).

Each rule was taken out in turn, and a test failed for each but `asksLess`: the search found its files by other answers. That test now has a table whose counts and whose error do not share one fate.
