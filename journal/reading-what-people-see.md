# Reading what people see

[The first importer](importing-lists.md) drew headers, took body weight for tickets, and lost entrants inside its libraries. These are the rules that changed.

## Who reads a sheet

| option | for | against |
| --- | --- | --- |
| Patch around excelize and read-excel-file. | Least change. | Six bugs were inside them, and differed by language. We already parsed each sheet a second time, for its looks. |
| Use their formats for numbers. | Every format. | They differ, and a plan binds the names. |
| **One XML parser in each language, and the same few rules.** | One pass, and every fault is an error. | About 450 lines in each. Only codes, dates and plain numbers are shown. |

Go has `encoding/xml`, and TypeScript has sax. The page became 13 KB smaller.

## Released plans

A checker finds a plan's list in its file by trying answers. New questions would use up its tries, and a cell that is read otherwise gives another list.
So if today's rules do not give the list and its `source`, the search runs again by the former rules. `source` hashes cells as they are stored, so it is the same by both.

The release's importer made 422 plans from the shared cases, by up to eight ways of answering each. All but three were found at once. One of those had a missing shared text, which the former rules now allow.
The other two have two cells or two rows in one place, which no spreadsheet shows both of, and they need the plain list. `draw/importer/testdata/released.jsonl` keeps those that were not generated.
A file that matches nothing now takes up to three times as long to refuse.

## Which ends are asked about

| rule | verdict |
| --- | --- |
| Always the first and the last | Every script would stop. Only people are asked so, when they register. |
| Each row that a dropped title uncovers | `--doubtful-rows drop` would then remove a real entrant from every list with a title. |
| Every odd shape under a header too | It doubts a first team such as "Schalke 04". |
| **An end that differs from its own columns,** or alone has a known word | Chosen. At first `--doubtful-rows drop` answered it, which removed a first entrant whose address was "none". Now it does not. |
| **The last row of a list with a title above its header,** if it has only a name | Chosen. It is mostly an entrant, so no answer for all rows drops it. |

Measured by `go test -v ./draw/importer -run Generated`, on 300 lists for each cell. The reports have titles and footers in unknown words. With true answers, all 2,400 gave their true entrants.

| entrants | sound lists doubted | reports with an end that only the confirmation finds |
| --- | --- | --- |
| 3 | 1.0% | 3.7% |
| 8 | 3.7% | 1.3% |
| 30 | 0.3% | 2.3% |
| 100 | 0.0% | 2.0% |

## What counts as a disguise

In [a workbook](../docs/LISTS.md#a-workbooks-cells), each of these is read as it is stored, and its row counts as hidden:

- a name or tickets in a format that hides, scales or adds to it, such as `;;;`, `#,##0,` or `"Not "@`;
- tickets whose format adds another word than in most rows, such as `0" thousand"`;
- a name or tickets that are struck out, tiny, hatched, or in nearly the colour of their cell;
- a name or tickets under a picture, or under a conditional format that could hide them, whatever its condition.

An import does not draw the sheet, so it misses other disguises. A workbook's plan binds its bytes, so a checker who has the plan notices a row that was hidden or disguised afterwards.

A plan of an earlier release is still checked by that release's rules, which do not bind a row of formulas with no stored value, but show it as left out.
