# Importing a list is a step of its own

[The manual's page](../docs/LISTS.md) says what it does.

## The problem

Misread lists had been mended three times, each time with more words to look for: "Total", "Summe", "итого". A trial by users then drew "Total raised", `合計`,
"North Total", a title and `#N/A`, all with no warning. Of 135 ordinary variants of three lists, 55 were refused, one error at a time.

The root was that one reader had two jobs. A checker needs a rule that is strict and fixed for good. An organiser needs a lenient one that can improve.
Every leniency had to go into the plan's layout, and so did the chosen titles, which is how a private draw published its first entrant's name.

## The design

The importer turns any file into rows, gives each row one verdict (counts, left out, in doubt), and writes a plain list. The strict reader is unchanged but for joiners.
Known titles still exist, but they only *settle* a question. An unknown word gives a question, where it used to give a wrong draw.

**How does the organiser's own file check out later?**

| option | for | against |
| --- | --- | --- |
| Only the plain list does. | Simplest. | Every guide passes the same file to `commit` and `run`. |
| The plan records the answers. | No search. | A new field, which every released checker refuses, and the importer becomes a rule for ever. |
| **The tools try the answers until the root matches.** | No change of format. The root is the only judge. | A budget: 3,000 imports or 30 MB, and at least 12. Past it, the flags or the plain list are needed. |

Plans have since come to [record the answers](saying-how-a-file-was-read.md) after all.

A search must not soften an old plan, whose changed file has always been refused. So it runs only for the layout that the importer writes, which spells out `weight_column`.
A bet is never searched away, or a winning bet could be added to a file unnoticed. A file that is plain already is bound as before, other columns included.
Of any other file, they are [bound by a hash](#binding-what-is-left-out). Carrying them into the plain list would have published people's addresses.

**Formulas.** The strict reader trims each field, so a space before `=` keeps a spreadsheet from running a name, and changes no hash. An apostrophe would have changed the name.

**Joiners.** Stripping U+200C misspells a Persian name. So the format allows joiners after a character beyond ASCII, and skeletons ignore them. `Ann` with a joiner is still refused.

**An undersold raffle.** The ID fixes the numbers, so only the rule could give way. A claim with more places than entrants was senseless, and is now a draw. No released tool could make one.

## Sums by arithmetic

A row is a *link* if it equals the sum of the rows since the top, a gap or an earlier link. One pass over prefix sums finds all links, and a second runs upwards.
Links are common by chance: 1, 2, 3, 1, 2, 3 is a perfect chain of subtotals. So a link must also be striking:
at least 4, unlike every ordinary row, and at the end, or the largest, or of a long group, or part of a chain that fills the list. Last rows that are the sum times a price count too.

Measured by `go test -v ./draw/importer -run Sums`, on 2,000 generated lists for each cell. Each cell has three percentages: **honest lists doubted**, totals missed, and lists with a subtotal missed.

| tickets | 3 rows | 5 | 10 | 30 | 100 |
| --- | --- | --- | --- | --- | --- |
| mostly 1 | 0.8, 29.7, 99.6 | 6.0, 0.0, 38.6 | 3.5, 0.0, 4.5 | 2.2, 0.0, 0.1 | 0.6, 0.0, 0.0 |
| 1 to 3 | 0.0, 3.9, 100.0 | 0.0, 0.0, 6.8 | 0.0, 0.0, 0.2 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| 1 to 10 | 7.0, 0.2, 30.1 | 5.6, 0.0, 0.0 | 2.4, 0.0, 0.0 | 0.2, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| bundles | 2.5, 2.9, 44.1 | 8.8, 0.0, 0.6 | 4.8, 0.0, 0.0 | 0.2, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| invoices | 0.0, 0.0, 0.0 | 0.1, 0.0, 0.0 | 7.2, 0.0, 0.0 | 0.5, 0.0, 0.0 | 0.1, 0.0, 0.0 |

What is missed has sums of 2 or 3, or groups of one. That is why the word "total" stays as a second net, which only adds. So do a few words such as "raffle", for a title
that is shaped like a name. Asking about the first line of every text file would have found them all, and stopped every script that follows the README. A false alarm costs one flag.

- **Wrong guess:** that any larger-than-all link is striking. It doubted 4.2% of honest lists of 30 with mostly one ticket. Asking 10 or more of a lone link in mid-list gave 2.2%, and missed no more.
- **Wrong guess:** that taking subtotals out and looking again finds nested ones. It found none of seven, since the grand total hid them all. A link may now also be half or a third of its span.
- **Wrong guess:** that small subtotals are confirmed by any total after them. That doubted four real entrants in 1, 2, 3, 1, 2, 3, … The total must be that of the subtotals.

## Libraries

Go has `encoding/csv` and excelize. TypeScript has Papa Parse (20 KB minified) and read-excel-file (65 KB, with fflate). The last takes an error cell for an empty one,
so a row could vanish unseen. It also fills in every cell up to the furthest, and does not tell hidden rows. So each sheet is measured and marked before it is read.
Go's `LazyQuotes` lets an open quote swallow the rest of a file, so only a record with a bare quote is read with it.

Both were given 389 sample files and variants of them, and 1,500 random changes of the vectors. That found the swallowing quote. Two later runs differed on 0 and 1 of the 1,889.
The known differences are all in broken quoting, such as a no-break space after a closing quote, and one side refuses the file.
Of 118 variants of three lists, 77 gave the same list, 9 changed a name or a column on purpose, and 32 were refused with a message. One of those, `1E+00`, is now read.

## Time

Whole commands on three cores of a busy machine, with the worse of two runs. Two names in five are not ASCII. Both languages gave the same bytes.

| file | Go | TypeScript, in Node 20 |
| --- | --- | --- |
| a million rows of name, address and tickets, 41 MB | 3.1 s | 7.3 s |
| a workbook of 200,000 such rows | 3.4 s | 4.2 s |
| a million bets | 3.0 s | 7.5 s |
| refusing a workbook that unpacks to 300 MiB | 0.04 s | 0.2 s |

**`commit` of a million plain rows rose from 0.8 s to 3.4 s,** since it now looks at every row, where it looked at 1,000. Nearly half of the first version's import went on
comparing names without case. One key in place of two for Latin names, with the standard library's lower case, took the import from 3.8 s to 2.8 s. TypeScript's profile is flat, and led by its collector.

## An independent trial

A tester who wrote none of this tried 90 text files, nine workbooks saved by LibreOffice, and seven damaged or oversized files, the first 90 before reading the code.
Totals in a column of tickets were found in every language and place, and bombs were refused at once. These went wrong:

| what was drawn or lost unseen | the rule now |
| --- | --- |
| `--yes` kept "Total raised", hidden rows and `#N/A`, and ignored a column of tickets, with a warning. | It answers nothing. |
| **A workbook with a fault in its sheet lost every row after it,** and a changed letter passed. excelize stops in silence, and neither library reads checksums. | Parts are held to their checksums, and sheets must be whole. |
| Two ditto marks made one cell of the rows between them. | A record is in doubt if each of its lines has a whole row's separators. |
| Totals of `$25.00` or `25 kr`, of amounts with refunds, and under `Ann: 5`. | Sums are also sought past a currency, a unit and a sign, and in the last word of a short list's lines. |
| Headings of sections, and page numbers. One odd row in the middle also hid the odd rows at the ends. | The first row's shape is a heading's if it comes again, never twice in a row. A few marks count at any place. |
| Two or three lines that an empty row sets apart. A count, or a stale total, with a name of two words. | These are asked about. |
| `WEISS` beside `Weiß`, and a Japanese name with and without its space. | They are repeats. |
| `verify` was green for a file with one more entrant, if that row raised any doubt, since the search dropped it. | Status 3, unless the checker gives the answer too. Sums, errors and headers still pass. |

Asking about a last row of three quarters of the sum raised the false alarms in lists of ten from 4.8% to 6.0% for bundles, and from 7.2% to 10.5% for invoices (0.9% at 30 rows).
The table's other cells are as they were. Asking about each row after an empty one would find plain headings too, but would refuse every list with a stray empty row.
What is left is in [LM1](bugs/LM1-row-like-an-entrant.md) and [LM2](bugs/LM2-entrant-like-a-sum.md). Go and TypeScript agreed on all 390 readings of 130 files.

**Time.** The worst of three runs of `commit --unregistered` on three cores, for a million rows. One name in ten of the table is not ASCII.

| | names | names and weights |
| --- | --- | --- |
| the release, which looks at 1,000 rows | 0.57 s, 71 MB | 0.59 s, 127 MB |
| the first importer | 1.83 s, 301 MB | 2.19 s, 394 MB |
| now | 1.10 s, 295 MB | 1.42 s, 466 MB |

Repeats are found by hashes made on every core, with no map of keys, and valid UTF-8 is no longer decoded or copied. Together with some smaller cuts those took
`BenchmarkAMillionRows` from 1.32 s to 0.51 s, and from 2.02 s to 0.90 s. Hashing the plain list during the import, with the search for sums on a core of its own, then took the table's `commit` from 1.87 s to 1.38 s, and gained nothing for names.
`GOGC=400` gained a further 0.15 to 0.2 s for up to 100 MB, and was left out. The rest is flat, so **half of the loss remains.** Checking a workbook's sheets took 200,000 rows from 2.6 s to 3.0 s.

## Binding what is left out

The search for answers has only the root to go by, so whatever it can leave out, anybody can add ([LM2](bugs/LM2-entrant-like-a-sum.md)). We had sorted the kinds of rows into harmless ones and others.
That was the wrong rule: an entrant can look like a sum, a header, a title or a row with no tickets.

| option | why not |
| --- | --- |
| The checker answers for every row. | No file with a total passes without a flag, and the page has no flags. |
| A hash in a third column of the plain list | Released checkers take it. But every list gets an odd column, and a file of bets has no columns. |
| A field with the hash of the file's bytes | Saving the file again, with no change, would make it fail. |
| A field with the hash of the rows left out | "Total, 12" can be guessed, so it needs a salt. It leaves the ticket's owner in another column open, which the release bound. |
| **A field with the hash of all cells** | Chosen. The entrants are the salt, and separators, encodings and line ends do not count. |

The field is left out if only known titles were, so a simple table or pasted names still give a plan that released checkers take. The list of harmless kinds is gone, and so are the checker's flags for agreeing.
**The costs:** a checker with the ID but no plan cannot guess such a layout, so it goes by the root, and a wrong list is then amber where it was red.
Go and TypeScript gave the same field for 25 of 26 sample files. The other was Shift JIS read as Windows-1252, whose unassigned bytes they decode differently, so there only the plain list passes in both.
Beside a public list, the rest of a file can be guessed if all of it can, such as one column of yes and no for ten people.

## Every doubt, and its flag

A refusal names the flag that answers it, so [the manual](../docs/LISTS.md) no longer has this table. All doubts are shown together, and a column is given by its title or its number.

| in doubt | answer |
| --- | --- |
| The file is not in UTF-8, and has no byte order mark. | `--encoding windows-1252`, or another |
| The workbook has several sheets. | `--sheet NAME` |
| A text file may be a table. | `--separator ,` or `--format text` |
| A table's first row has no known title, such as Name or Email, or only one that comes again below or may be a role, such as Player. | `--header ROW` or `--header none` |
| Several columns may hold the name, or another column tells rows of one name apart. | `--name-column`, once for each part |
| A column may hold tickets. One titled `weight` does, unless another could too. | `--weight-column`, which also takes `none` |
| Tickets may stand beside the names, as in `Ann Lee x3` or `Ann Lee (3)`. | `--weight-column in-name`, or `none` |
| A column may hold a bracket's seeds. One titled `seed` does. | `--seed-column`, which also takes `none` |
| `2.000` may be 2 or 2000. | `--decimal-mark .` or `,` |
| A name is on several rows, perhaps in another case. | `--repeats add` for a row for each ticket, `once`, or `apart` |
| The first or last row looks like a name, but may be a header or a footer. | `--keep-row N` or `--drop-row N`. `--doubtful-rows drop` does not answer this. |
| A row may not be an entrant, as the manual describes. | `--drop-row N` or `--keep-row N`; for all, `--doubtful-rows drop` or `keep` |

## A text list that looks like a table

Our checkers say so when a plan reads such a file as whole lines. No verdict depends on it, but [the vectors](../docs/vectors/README.md#draws) mark these files.
A text list is `table_like` if each of its first 20 names holds the same one of `,`, `;` and `|`, or if the first is a common title such as `Email`.
