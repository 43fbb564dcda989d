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

## Speed

These are the first figures, and [later ones](checking-history.md) replace them. A script exported from one member of a chain of 120, over loopback. The member shared the two cores, on a busy machine.

| on 2 cores | files | `export`, s | `verify`, s | peak memory of either |
| --- | --- | --- | --- | --- |
| one day | 6.9 MB | 6.6, 6.7, 6.9 | 5.9, 6.0, 7.1 | 47 MiB |
| ten days | 69 MB | 64.8, 62.7 | 61.5, 54.4 | 48 MiB |

Each takes about 12 s of CPU for a day, or 0.27 ms a round, which is [a tile's check](tiles.md#the-batch). On 8 cores both together took 3.8 to 3.9 s in three runs, against a goal of 10 s. Ten days took 32 and 34 s, and no run needed over 64 MiB.
A profile has 63% in the openings, 18% in certificates and 17% in Merkle paths that nobody reads. None was worth a change.
A day from `watch --json` verifies in 6.9 s on the same cores, since its openings are batched too.

`get` took 0.2 s from nginx. From `python3 -m http.server`, which closes every connection, it took 1.1 s, and a Go watch read 2,000 rounds in 7.9 s against 0.7 s. TypeScript took 2.2 s from either.

## What is left

- A brief lineage of over 2 MiB, which takes some thousands of handovers, costs a new client [a request for each](bugs/KB29-long-lineage-of-an-export.md).
- A mirror downloads each tile twice, once for its seals and once for its openings.
- `export` and `audit` read only from members and mirrors. An export is copied with any tool for files.
- `watch` reads an export, but warns every 10 s of the routes that it lacks.
- `tallylab longchain` had been ending in a panic, and still no test runs it.

Two things were found only by trying. `export` first asked for the latest round, which a server refuses while it catches up, although it has all the past.
And the first test of `--archive` passed with the feature taken out, since its upstream did not really lack anything. It now has a control.

## What `verify` prints

[The guide](../docs/guides/history.md) explains only the lines that can mislead. These are all of them.

| line | meaning |
| --- | --- |
| `valid`, `due` | The rounds that the folder proves, with no gap. See that they are all that you need, since a shorter export is valid too. |
| `last value`, `last proof` | The randomness of the last of them, and the SHA-256 of that round as `get` prints it. |
| `chain`, `began`, `founders` | The chain's hash, and the start and first operators that it fixes. Operators choose their own names, so only their published word ties the hash to real organisations. |
| `signers` | Who signed the rounds. They are signed in batches called *epochs*, each by exactly 81 of 120 operators, so one who is absent has not dissented. |
| `committee` | The hash of the members and keys that signed the last round. |
| `unchecked` | What no offline check can know. |

Each round's proof hashes all before it, which is why comparing the last one settles the whole folder. Every command uses all cores, and a mirror half. An audit that has gone on after an interruption says `resumed`.
