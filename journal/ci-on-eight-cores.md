# CI on eight cores

[The queues](ci-queues.md) were made for 32 cores, where the whole takes 39 minutes and 59,000 core-seconds. The machine that decides what lands now has 8 cores and 90 minutes, which is 43,200 core-seconds with no gap.

We started the script there as it was, and stopped it after 11 minutes. It had compiled, and passed five jobs of 468. Two of the program's jobs under the race detector took 362 and 418 s side by side, and filled the machine.
By calculation it needed over two hours: the queues ran in turn, the timed one two jobs at a time, and then all scenarios on 6 cores for 45 minutes.

| option | minutes on 8 cores, calculated | verdict |
| --- | --- | --- |
| As it was | over 130 | It cannot land. |
| Overlap the queues, as on 32 cores | about 115 | The work itself is too much. |
| Also play the sample in place of all scenarios | about 75 | A host that takes a sixth of the cores would end it. |
| **Also leave out what checks the laboratory itself:** planted flaws, the large model, and the race detector on the laboratory's own code | about 60 | Chosen. |
| Fewer seeds, shorter scenarios, or arithmetic hidden from the race detector | less | Each would ease a test. |

No test, limit, load or seed changed. `.ci/run wide` plays what is left out, on 32 cores, with the seeds and fuzzing time of that size. On 32 cores `.ci/run` still plays everything.
**The small run is a weaker gate all the same:** a change that breaks one of the other scenarios can land, unless somebody plays `wide`.

We tried the sample beside the other stages and much other work. The load average was 70, and seven of its 16 scenarios failed. Six had a late first round.
In `backlog` a block did not come within 39 s. Its logs were not kept; three runs at a high priority then passed, with that block after 2.8 to 10.9 s. Members make blocks at a low priority, so we suspect starving, but have not shown it.
The offices failed likewise, twice. On a small machine both now run beside nothing but idle schedules.

## The first wide run

It took 28 minutes, and found two faults that the small run could not have, or only by luck. Both were in tests, and a second reader checked each mend.

- `unreadable-file` failed because its fault never struck. It made `pread64` fail, and the store had begun to try `preadv2` first. It now fails both, and passes. The other 129 scenarios passed.
- `FuzzPlan` drew from a list that was in none of a plan's strata, which every real caller refuses first. It now makes a list that fits.

## The first small run

**It took 68 minutes, where we had calculated 60,** and 26,000 core-seconds. The host took nothing. It failed in one test, which links the package's dependencies by hand and lacked a new one.

| part | seconds | core-seconds |
| --- | --- | --- |
| installing and compiling, with a warm cache | 84 | 625 |
| the queues, of which `race` used 9,417 and `test` 3,805 | 2,468 | about 17,000 |
| `fuzz` | 229 | 1,748 |
| `sample`; `offices`, with the spare schedules | 369; 213 | about 4,000 |
| `web`, `deploy`, `live`, `namespaces` | 517 | 1,688 |
| `control`, `bias` | 200 | 827 |

So a machine that is a third slower would not end within 90 minutes. `live` waits for `web`, since both build the TypeScript client, and the last 12 minutes leave over half of the cores idle.

## On the final product
At `3c43fcbb` the small run passed whole, in 58 minutes, with a warm cache and a host that took nothing. The stages were the same but for the package's checks and a fourth control, so the ten minutes gained are probably the machine's.

## What it leaves out, on the final product

At `3c43fcbb`, each part had a virtual machine of 8 EPYC cores to itself, with nothing compiled beforehand. Each was played once, and **all passed.**

| part | jobs | seconds | core-seconds |
| --- | --- | --- | --- |
| `.ci/run flaws` | 58, so every planted flaw was found | 614 | 4,153 |
| `.ci/run model` | 1 | 298 | 1,364 |
| `.ci/run labrace` | 41 | 383 | 2,312 |
| the scenarios of `faults`, dealt out by length to five machines, each with `--cores 6` | 130 | 615 to 771 | not measured |

The 131st scenario is `from-release`, which skips itself there and [was played apart](upgrading-under-load.md). `large`, and the seeds and fuzzing time of 32 cores, were not played.

The tests that need `-crowded` are in `cmd/tallylab`. Those of open bugs pass if the bug still shows.

| test | cores | outcome |
| --- | --- | --- |
| blocks keep up under a flood (KB11) | 1 | The bug still shows. The slowest height took 47.8 s, and the longest gap was 12.5 s. No answer was wrong. |
| all 120 seats are replaced on time (KB10) | 8 | The bug still shows, and [far worse than was known](bugs/KB10-crowded-cores-at-120.md). The longest gap was 100 s, and the second change did not come in time. No answer was wrong. |
| the brief's load; a crash of all mirrors (KB21); 300 members (KB9); false accusations (HS1) | 32 | **Not played,** since we had no such machine. [The comparison](results/beside-e9cccf82.md) has the first one's load, with TypeScript clients added. |
