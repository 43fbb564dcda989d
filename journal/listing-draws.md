# Listing one organiser's draws

A stamp proves what became of an ID that somebody knows. But an organiser can register ten IDs and announce the one whose result it likes, to people who did not have it beforehand.
A regulator needs the other nine. In a user's trial nothing listed by organiser, `/v1/history/claims` had to be parsed by hand and unverified, and exports held no claims.

## Options

| option | the proof that nothing is missing | cost | verdict |
| --- | --- | --- | --- |
| A mirror keeps an index by organiser | none: it can leave a draw out | small | No use to somebody who distrusts the mirror. |
| Headers commit to a tree by organiser | a path for each block | a new header, and nothing for the years that exist | Too late, and a year still needs 526,000 paths. |
| Check each block's claims against its own seal | every claim is read | over 3 KB and a pairing for each block | This is what `audit` does. A year is about 2 GB (calculated). |
| **Follow the claims' own hashes to one header** | every claim is read | 34 bytes for an empty block, 24.6 KB for a full one | Chosen. |

A header's `claims` field already hashes that of the block before. So one seal, with one hearing, fixes every claim back to the genesis, and the rest needs no signature.
Full blocks are hashed at 4,100 a second, or 100 MB/s (`BenchmarkClaims`, one run on a crowded EPYC core). By calculation a year of full blocks takes 2 minutes and 13 GB,
and a year of empty ones 18 MB in 2,054 requests, so there the round trips decide. Nothing was timed on a real year.

## Details that matter

- **The range is by closing time, and the blocks follow from it.** An ID's window begins at its closing time, so no earlier block can hold its first claim. It lasts 256 blocks, so the list is final only that long after its end. Before then the report says as of when it holds.
- **An export that begins late cannot list earlier draws.** A claim in its first block may be a rival of one before it. So such a range is refused, and an open one begins with the export.
- **Claims in an export are an option,** with one file beside each tile. Full blocks would be five times the size of the rounds, and whoever fills the blocks decides that. One growing file would have made fewer, but a nightly run would rewrite it. Leaving out empty tiles would have lost the hash from which a late export's first block goes on.
- **The ID comes from the list.** A receipt only says where to look. Its claim and round must then be the listed ones, since a receipt brings its own lineage.
- **A missing list is no false receipt.** Files beside a receipt are tried, and if none fits it is `unchecked`.

## Not done

The tickets of a series or batch are not checked against the folder. Each receipt checks its own copy of the genesis, which takes 0.26 s at 120 members; the receipts share the cores, but not that work.

## What an attack found

- **A list could be cut short, with status 0.** The first mirror alone said which round was the newest, and a hearing confirms an old seal as gladly as a new one. Only the line `complete` showed it.
  Now every mirror is asked, as for an export. A list that is not final and ends over five minutes ago has status 3, unless it was asked to end where an export does.
- **A receipt whose value stolen keys had signed was `valid`,** if its claim and round were the true ones. Now its value is compared with the source's, which costs a seal, a hearing and an opening for each receipt, or a tile.

`cmd/tallyglass/draw_ledger_test.go` has both.
