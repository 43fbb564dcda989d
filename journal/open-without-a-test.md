# Open bugs that no test shows yet

Every other open bug has a test that is expected to fail. Most need a whole machine, or have only been read in the code. None has been attempted, and none is known to give a wrong value.

| ID | what happens | source |
| --- | --- | --- |
| KB11 | Under a flood, heights have taken up to 102 s for blocks of 60 s, which no lookahead outlasts. The cause is not known. | [a run](version-2-at-full-size.md) |
| KB10 | At 120 members on few cores, `replace-all` put rounds 5.8 s apart, and `worst-order` once ran out of sealed rounds. | [the scenarios](results/scenarios.md) |
| KB9 | 300 members with 99 attacking opened no round on 32 cores, and healthy ones had gaps of 5.3 s. | [those runs](three-hundred-members.md) |
| KB19 | On a chain for draws, rounds are up to 12 s late with 39 dead, and 19 s with 39 colluding. | [its page](chain-for-draws.md) |
| KB16 | Colluders can have the links of a large committee on protocol 1 closed, and with one delayed member can found a chain on that protocol. | [a review](attacking-pieces-and-sorters.md) |
| KB18 | Beyond 39 faults, members stay without signing records while colluders ignore their polls. Records that are lost before the first block end the chain. | [the runbook](../docs/RUNBOOK.md#members-stay-without-records-while-blocks-are-agreed) |
| KB20 | No test runs `tallylab longchain`. A mirror once stopped slowly, and `power-cut` once had round 1 come 5.6 s late. `TestALeaverThatWasDownErasesItsKeysAndStops` has twice failed on overloaded cores, for no known cause. | [CI's page](quick-ci.md) |
| TP1 | A new chain whose members start after round 1 is due waits for every one of their `restore-from` mirrors. | [its page](bugs/TP1-late-chain-waits-for-all-mirrors.md) |
| KB29 | Clients cannot read a lineage of over 2 MiB from an export. | [exports](exports.md) |
| TP2 | A relay takes up to 6.1 s to start if its first four mirrors hang. | [its page](bugs/TP2-relay-starts-late.md) |
| TP3 | With most members paused, `Latest` can say "unavailable" for "stale". | [its page](bugs/TP3-unavailable-for-stale.md) |

**More on KB20.** On d89be898, `bad-proposals` and `flap` failed because round 1 came 4.6 and 4.3 s late, before either's faults began. The promise check was sharing the machine, whose load was over 100. Both chains had started in the same second,
and a third chain's member took 1.8 s just then for a step that took others 0.2 s. That points to a stall of the whole machine, but does not prove it. Both scenarios had passed on 555a3440.
