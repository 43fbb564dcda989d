# Saying how a file was read

[The manual](../docs/LISTS.md#checking-with-the-organisers-file) has the rules.

## The problem

A plan binds the plain list, and readers often have only the organiser's own file. We had [chosen](importing-lists.md#the-design) to search for the organiser's answers, so that no format had to change.
The search had a budget, and only some kinds of answers. When it failed, the file was called false ([PH1](bugs/PH1-true-file-is-red.md)).

A tester found that with a table of 5,000 rows and 8 columns, whose names were in the last. With 200 rows it passed. By calculation, such a file of 350 KB gets 85 tries, and its 8 columns give 456 choices, each of which may take several.
Three name columns, or a row dropped in the middle, were not among the choices at any size. So there were two faults: the plan knew less than its maker, and "not found" had no verdict of its own.

## What a plan says

| option | why not |
| --- | --- |
| A larger budget | Dropped rows alone give 2^n readings. |
| The answers as they were given | `rest: drop` means whatever today's rules doubt, so every guess would be a rule for ever. Titles and a sheet's name would be published. |
| A field that no hash covers | It would leave claims as they are. But anybody could change it in a receipt, so a file that fails it would prove nothing, and a plan would have many encodings. |
| An object with a field for each answer | Both strict parsers and both hashes would grow with each new kind of answer, and each time older checkers would refuse the whole plan. |
| The answers, sealed with a key from the file | It hides even the rows' numbers. But a file that was saved again cannot open it, so the search is back, and a changed name cannot be told from that. |
| **One printable string, under the plan's hash** | Chosen. Package `draw` knows only its length and characters. An importer that does not know a word ignores the statement, and searches. |

It has the settled values, and never a guess. It lists the rows that are left out and none that are kept, since a list of kept rows would tell which entries of a private list look odd. Every other row counts, whatever later rules doubt.
It does show the file's shape, its encoding, how repeats were treated, and the numbers of the rows left out. Each proof of entry holds the plan, so the string has at most 1,024 bytes, which is about 190 rows of four digits.

**A crooked organiser** gains no list by it, since the root still decides, and `source` still binds every other cell. They can now name any row as the header, where the search took only those that were asked about.
So the green headline names a header that has an unknown title, and the page and the command show the sheet, the encoding and the decimal mark. A dropped row is shown as "the organiser left it out", with no excuse such as "it may be a sum".
A statement that does not fit the very file that its plan binds gives amber for a text, since a blank line moves the rows and changes no cell.

## When a search fails

It could not be deleted, since released plans must still pass, and an ID gives only a hash of the layout. So the importer grew in both languages. A file is now false only if it cannot be one that the plan binds:

- It is not the source: under no separator do its cells have that hash. This needs no answer about rows or columns.
- It is not a file that holds only the list. Such a file has as many rows as the plan has entrants, besides titles, and uses every column. With two columns, or three and weights, the search has tried every choice.

A stated reading that gives another list settles the second point, and is the only proof against a workbook, whose bytes change at each saving. Making every failed search amber was simpler, but a forged plain list of an older plan would no longer have been red.

- **Wrong guess:** that plans of simple files could do without the field, so that older checkers take them. Even pasted names are read by guesses that change between releases.
  A claim then hides the layout of every imported list, so a checker with only the ID tries the statements of the simplest files, and a forged list of pasted names stays red.
- **Wrong guess:** that a claim is explained once some import has its layout's hash. The source's hash is the same for many readings, so true files were red again. The shared cases caught that.

Measured on the 138 shared cases that give a list: the statement alone gives it for all, in one import, or two for a workbook with several sheets. By the claim alone, 137 pass, where all 138 do for an older plan.
The other is amber, since two readings give its list, and the search finds the one that was not stated.

## Order, and the draw before

The page's worker took files as they came, and in four places the first or the last one won ([PH2](bugs/PH2-last-receipt-wins.md)). Mending each place would have left the next.
It now sorts them by their bytes, so the verdict is a function of the set by construction, and the two choices that matter are rules: the longest sample counts, and a false list outranks an open one.

[PH3](bugs/PH3-earlier-draw-stays-behind.md) is about what is in the set. Putting files away at every look-up would have been simplest. But "these files, and that ID" is just how a rigged receipt is caught, and a lotto's page would then be green beside it.
So only a draw that the reader has settled by its own ID makes way.

## An independent test

A tester made small random tables, imported each with random answers, and checked the file itself and three changes of it, by today's plan or by an earlier release's.
No changed file passed, and no file failed its own stated plan. TypeScript gave Go's result for each of over 4,000 imports and checks, and a claim alone never gave a stronger verdict than its plan.
Receipts that `e9cccf82` made of seven lists kept every green, and their forged plain lists stayed red. But four verdicts were wrong, and each now has a test:

| the file | was | what changed |
| --- | --- | --- |
| A true one with tickets beside its names, after a blank line moved its header | red | The statement is also tried with the header found afresh. The search behind it uses the older rules, which have no such tickets. |
| A true one of an earlier plan, with a wrong flag such as `--drop-row` | red | "Every choice has been tried" held only for those flags. A failed search begins again without them. |
| A true one in UTF-8 of an earlier plan, which its organiser had read as Windows-1252 | red | That encoding is among the choices, since scripts name it. |
| A workbook of an earlier plan with a changed name, or a damaged one | amber, and red in `e9cccf82` | A workbook is now judged as a text is, by its rows and columns. |

**What stays amber for an earlier plan** is a changed workbook with several sheets, spare rows, an unknown title or spare columns, a changed file that is not in Unicode, and a wide table with no spare row.
An honest file can look just so: it was saved again, or read in an encoding or by columns that no search tries. So red would only be a guess. Neither verdict is success, the plain list settles it, and no stored file lost a green.

One true file stayed red until later ([PH14](bugs/PH14-misread-file-of-an-earlier-plan.md)). Still red is one with tickets beside its names, once a blank line makes its `sep=` line a row.
A failed search can also take far more than a few seconds. For a changed table of 120 rows with repeats, it had not ended after 13 s of CPU on a busy machine, in `e9cccf82` as now (measured).
