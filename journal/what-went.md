# What could be deleted, and what had to stay

**The problem.** The product had grown from 54,000 lines, and a newcomer has to read all that is there, whether it runs or not. The aims were no old names,
no reader of a format that was never released, at most 110 named durations, one load generator, and one checker of faults besides the promise check.
**The last three were missed.** Nothing here changes behaviour, but for the old names.

**How we looked.** We ran `deadcode` from golang.org/x/tools with and without `-test`, listed the exported names that stand only once outside the tests,
and compared all sources for runs of six equal lines.

## What went

| what | size | note |
| --- | --- | --- |
| `tallyglass node`, `[node]`, `TALLYGLASS_NODE_…`, `--nodes` and `--cap` | about 40 lines, and a test of 37 | The released glossary said that `node` still ran, but no page told users to write it. So the changelog has the step. |
| `internal/spec/claim.go` | about 150 lines | These were the claims of [the first design for draws](../experiments/stamps/README.md). `deadcode` named only four of its functions, and the whole file was dead. |
| `LoadPeers`, `ParseStreamHead` and `UntilPeakEnds` | about 35 lines | The first two had tests, so they looked alive. One test checked two messages that no command could print. |
| second names of durations | 8 lines gave way to 2 | A round is late after `spec.LateAfter`, which had four names. An idle member's chores come every `offpeak.Beat`, which had four. |
| second copies of a bad source's pauses | 5 lines gave way to 2 | Mirrors and fetchers share `upstream.MinPause` and `MaxLiarPause`. |
| the laboratory's second reader and writer of JSON files | about 20 lines | |
| `speed.sh` and `failover.sh` | 96 lines | The first only gave flags to `tallylab bench`. The promise check plays the second's vanishing and hanging mirrors, and `tallylab clients --reconnect` still cuts every connection. |

Four files that did more than one job were split: the wire's codec, a draw's plan, `draw commit`, and the scenarios' changes of members.
`js/src/client/client.ts` (585 lines) and three files of `reveal` and `agree` (just over 500 each) were not.

## What had to stay

- **Signing records of version 4, and seeds without a checksum.** They look like leftovers of the unreleased versions, and we meant to delete their readers. But `023d439` wrote both, and its files must open.
  Version 5 of the record is read by the same lines.
- **The test for a record with the oldest checksum.** It reads nothing, and only refuses. Without it, such a record would pass for a lost one.
- **The mark `unconfirmed`,** which an earlier release may have left in a data folder, and the names `node-0` and so on in a devnet's folder.
- **About 160 named durations.** Most that have equal values are different ideas, such as a peer's round trip and the wait for a lock. One name for both would let a change to either break the other.
  The longest pause after a failure is 1 s at a mirror and 2 s in the fetcher, so uniting those would change behaviour. Reaching 110 takes fewer mechanisms, and not fewer names.
- **The two batches of `curve/batch.go`,** for G1 and G2. Without imports and tests, only they and the JSON files were equal to the letter. They lie on the path of every round, and a generic form was not timed.
  About thirty other pairs only have the same shape, such as switches on a message's type.
- **`lab/check/blackbox`.** Two rows of [the promises](../docs/PROMISES.md) name it, and only it checks claims and lineages with code of its own.
- **`lab/load/clients`, `crowd` and `floods`.** The first two are the only check of P34 with 40,000 real clients, and the third gives a current figure.
