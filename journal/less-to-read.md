# Less to read

**The pages now have their lengths, and a test holds them there. The product does not: it has 97,300 lines, where the aim was 85,000.**

## The problem
At `e9cccf82` one question often had several mechanisms, and the pages were no short manual. The aims were set before the head start, postmarks, the keeper and the work on history were built, and had to hold with all of those in.
Words are counted by `wc -w`, with tables and code. Lines are those of every Go file that a Linux build of the program compiles.

| | `e9cccf82` | `68920fde` | aim | now |
| --- | --- | --- | --- | --- |
| the README | 2,803 | 3,062 | 1,200 | about 1,100 |
| the changelog | | 3,356 | 1,200 | about 950 |
| `docs/` | 71,025 | 82,358 | 62,000 | just under |
| lines of Go | 82,035 | 97,245 | 85,000 | **97,300** |

The count of `docs/` leaves out the READMEs of the laboratory and the libraries, which have about 15,000 words more.

## The pages

| option | verdict |
| --- | --- |
| Give each fact one home | Done first, but it gave only the smaller part of the cut. |
| Write more tersely | Refused. The pages were already dense, and a newcomer pays for each word that is left out. |
| **Move to the journal what no user needs for a right answer** | Most of the cut: derivations, tables of attacks, the pacing of retries, and earlier results. So those words were moved, and not saved. |
| Drop the small known issues | Refused. Each has a few words by its symptom, and [the full table](open-bugs.md) is here. |

Each shortened page was then read beside the old one, by a model that had not written it. That found rules which a verifier needs, and exceptions to the hearings' safety, that had gone to the journal. They were put back.
It also found sentences that the cut had made false. The README's promise of a round every 5 s had lost "and the rest connected". **A condition is the first thing to go from a shortened sentence,** and no test notices.

Typing the guides' commands as a newcomer would found [two faults](a-year-of-history.md) that their scripts had not.

## The code
Two searches, of [the servers](a-smaller-product-servers.md) and [the tools](a-smaller-product-tools.md), removed 181 lines. Splitting three files and the commands' package added 201, and two fixes 46.

**We had guessed that about 5,000 lines were the same job done twice.** Few were. Each pair that looked alike differed in a rule that a bug or a measurement had put there, and those entries name it.
Of the 5,000, half were TypeScript, which this count never had.

| what would still save lines | about | what stands in the way |
| --- | --- | --- |
| One driver for hearings, a client in layers, and one way to fill a mirror | 2,200 (estimated) | Each changes timing in code that decides what is believed. They were meant to come with the rewrites of those parts, and we built the features first. |
| Leases | 1,900 | [Streams do not yet replace them.](leases-or-streams.md) |
| The keeper | 1,700, and its hooks | It is the only way to a million browsers. |

Even all three would leave over 91,000. The rest could only come from dropping what was asked for, such as the workbook reader, early shares or postmarks.
So the aim and the features did not fit together, and a count after each feature should have told us when it passed 85,000.
