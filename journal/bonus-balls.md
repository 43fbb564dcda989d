# Bonus balls, system bets and an index of tickets

A trial could not run a 6/49 with a bonus ball ([US3](bugs/US3-bonus-and-system-bets-get-no-class.md)), so a lottery would write a scorer that no player can check.
With ten million bets, binding took 5 s with no check, classes 8 s, one proof 6.7 s, and one ticket's class 10 s. The page had no answer after 100 s.

## Where the rules go

The ID must fix them, and a look-up by the ID alone must show the bonus ball as one.

| option | why not |
| --- | --- |
| A new method among the claim's numbers | Every released checker and mirror would call the ID void, which is a second verdict on one draw. |
| A second drum for the bonus | Drums are independent, so it could repeat a ball. |
| Only in the label's hash | A player who scans a ticket would see seven numbers, and no game. |
| **The numbers of 7 of 49, and 32 bits of traits at the start of the label** | Chosen. |

The label keeps 20 bytes of hash, as an ID does, and its mark has 8, so no earlier plan has one by chance. The build of `e9cccf82` was tried on such a draw. It gave the same seven balls in order, and refused the receipt as malformed.
On a plan that it had made, its `winners` and the new one printed the same bytes.

**A wrong guess** was that a bonus ball should count only in the classes that the prizes name. But a claim has no room for those, so one bet had two classes, with and without the plan. A class is now exact, and `4+B` wins the prize for `4`.

**A stake needs its `x`** wherever bets differ in length. Otherwise seven numbers with no stake would pass for six and a stake, as would `2,50` for one more number. Prizes have no amounts, since most are shares of a pool, which the sums of stakes give.

**A system bet is counted, and never listed:** C(r, j) · C(m − r, k − j) combinations have j right. Bets with one score have the same classes, so those are worked out once. The vectors and a test count every combination by itself.

## One ticket

| option | why not |
| --- | --- |
| Keep every proof | Ten million are 23 GB. |
| Offsets into the organiser's file | That may be a workbook, or in another encoding. |
| **An index with the bets, each page's root, and four bytes for each ticket** | Chosen. It is 345 MB for a file of 305. |

A look-up reads 40 MB, hashes one page, and checks the proof against the plan. A checksum keeps damage from hiding a line. Only the whole file shows a stranger that a ticket has no other.

## Figures

All are measured on two cores of a machine whose load was 30 to 140, so CPU time is the better guide. The first table is one run of `lab/scripts/lotto.sh` at each size, with stakes, up to three lines, and one system bet in 16.

| step | a million: wall, CPU | ten million: wall, CPU |
| --- | --- | --- |
| `sha256sum` | 0.16 s, 0.12 s | 1.7 s, 1.3 s |
| check and hash | 1.2 s, 1.8 s | 9.3 s, 10.6 s, in 663 MB |
| all classes and winners | 1.3 s, 1.6 s | 18 s, 11.2 s |
| one ticket's class, from all the bets | 1.1 s, 1.5 s | 13 s, 13.8 s |
| the same, from the index | 0.05 s, 0.05 s | 0.13 s, 0.10 s |
| the same, from its proofs | 0.04 s, 0.04 s | 0.07 s, 0.06 s |

**The roofline** is the tree, which released plans fix: about nine blocks of SHA-256 for each bet, or 0.35 core-seconds a million (calculated from the profile). Checking and hashing take 1.06, so three times that.
Parsing and the list's key run on one core, and the rest on all.

| change, for a million bets on one core | before | after |
| --- | --- | --- |
| An import puts only rows that repeat in its maps | 2.09 s | 0.39 s |
| A short cut for ASCII in `printable` and skeletons | 1.21 to 1.41 s | 0.94 to 0.98 s, in three runs in turn; a first single pair had shown no gain |
| TypeScript scans a bet's words, and makes no strings of them | 3.7 s | 0.96 s |

On plain bets, three runs in turn of `commit --dry-run` took 2.2 to 2.7 s of CPU for a million at `e9cccf82`, and 1.5 to 2.2 s now. For five million they took 5.6 to 6.0 s with no check, and now 6.3 to 7.2 s with one.

**The worst gap that stays** is hashing in TypeScript, at 5.4 to 6.9 s a million, most of it in the library's SHA-256. So the page still needs over a minute for ten million bets (calculated). A player needs none of that: a ticket's proofs take 3 ms.

## A second look

- **Wrong prizes, mended.** A column such as `Line` or `Stake`, or a date, was read as one more mark of a system bet, with no doubt raised. So was a third number for the second drum. With `--stakes`, a keno had lost its tests for such columns too.
  Both now have the keno's tests of titles and signs, in Go and TypeScript. A stray column with no title and the same separator still cannot be seen. A large file's system bets now take the importer's slow path, and the timings above are from before that.
- **A ticket of many lines, mended.** Each line cost a pass over the list and the hashing of its page, also in the relay. Now there is one pass, and each page is hashed once.
- **Nothing found.** Twelve random announced games of about 1,500 bets each, and two samples with strata, ran through one relay on a devnet. It was killed 12 times and also paused, which cut 130 calls. Each was repeated.
  Go's and TypeScript's classes, prizes and stakes equalled those of a scorer that lists every combination. Both samples verified in TypeScript, and the one that was extended to its whole list had each item once.
  The run was repeated after the mends, with 10 kills, for Go alone. A binary of `e9cccf82` then looked up the same balls for all 12, and called no sample void.
- **Read, and mended later.** [Tickets and strata merged unasked](bugs/LT1-tickets-and-strata-merge-unasked.md), and [an announcement was not compared](bugs/LT2-relay-trusts-an-announcement.md).
- **Limits, which the guides state.** A stray number with no title is the very text of a longer bet. A forged index can hide a line, though it cannot add one, since only the whole list shows that there is no other.
  Calls under `/draw/` take 512 MiB each, with no limit on how many run at once. Only programs on the relay's machine can make them.
