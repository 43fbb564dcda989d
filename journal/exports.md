# Exports: history that can be checked again

## The problem

A trial of version 3 as a new user found that `watch --json` saved a day of a 4-member chain in 82 s and 54 MB, and that `verify` then refused the file.
No command took a date, no verdict named a signer, and nothing led to an object store. [Tiles](tiles.md) were made to be files, but no command wrote them.
[The specification](../docs/SPEC.md#exports) has the format, and [the guide](../docs/guides/history.md) the use.

## The folder

| question | chosen | what lost, and why |
| --- | --- | --- |
| Paths | The API's own, so that clients need no second kind of server. | Folders of a thousand tiles would be kinder to `ls`, but five years are only 660,000 files. |
| Which range? | An unsigned index, written last. | Going by the listing would pass a folder that has lost its newest tile, and a web server has no listing. A list of hashes proves nothing that the tiles do not. |
| The lineage | One brief file for clients, and each whole handover in a file of its own, for the names. | With the changes, five years of renewals at 120 members would pass the 2 MiB that a client reads (calculated). A web server cannot page by a query. |
| Ends | Whole tiles, and only final ones. A `--to` that no tile reaches yet is refused, with the time to come back. | Stopping short with status 0 would let a nightly job lose the last minutes of each day unseen. |

**An export is always behind, so it must not confirm by naming.** A server confirms a block by a `total` that names its signers as the newest committee. An old export would do that for a thief of retired keys, for ever.
Leaving `total` out does not work, since readers then ask until the list is empty, and a file never is. But a name already counts for nothing from a server that has none of the pins. So the file has one empty pin,
and the rules of hearings needed no change. Without that pin, `TestAnOldExportConfirmsNoThiefForAClient` gets the forged round.

For the same reason a mirror's `--archive` is no upstream. It gives seals and openings to the fetcher, which checks them as it does any, and it is never asked for a lineage or in a hearing.

## Writing

The first sketch wrote tiles from the oldest on, and held the hearing at the end, as `audit` does. A web server on that folder would meanwhile have served whatever a thief had signed.
So the newest tile has the hearing, and the others are written downwards, each once it is linked to the one above and to any that the folder has below.

Each file is synced and then renamed, so one that exists is whole. A second run therefore checks no old tile. Checking is nearly all of the cost, so a resume that checked again would have saved nothing.

## Verdicts

A tile is proved by one certificate, and the others are only hashed. But a verdict that names who signed should have checked that, so `verify` and `export` check them all.

The first draft told the auditor to compare the last *value* with a mirror's. That is not enough: retired keys can rewrite the middle, and sign the true V again at the end. The verdict gives the hash of the whole last round, whose header hashes all before it.

Receipts hold brief handovers, which have no names, and their format is released. So after a first change of keys `draw verify` prints seat numbers unless it is given `--lineage`.
Carrying names over from the genesis would last only until each member's first renewal.

## What is left

- A brief lineage of over 2 MiB, which takes some thousands of handovers, is too long for clients to read from an export. `verify` and mirrors do not mind.
- A mirror downloads each tile twice, once for its seals and once for its openings.
- `export` and `audit` read only from members and mirrors. An export is copied with any tool for files.
- `tallylab longchain` had been ending in a panic, since no test ran it.
