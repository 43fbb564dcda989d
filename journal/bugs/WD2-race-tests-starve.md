# WD2: Two tests failed under the race detector on a starved machine

**State:** fixed. **Found by:** CI. **Test:** `TestTheOnlyMirrorGetsNoBidWithRetiredKeys`, and those of `lab/fake/stub`

**How it showed** (one run). The host was taking some of the cores' time, and the race stage took 1,267 s in place of about 850. Both failures were in its last group, where 32 packages ran at once.

| test | cause (read from the log, and not repeated) | fix |
| --- | --- | --- |
| KB2's, which no longer showed that bug | Its mock mirror dealt and signed inside its handlers, for longer than a client waits. | The mocks of `lock` make their answers beforehand. |
| The stub's, which ran past its last round | Its chain has 90 s of rounds by the real clock, and the package took 92 s. | It runs apart, with the load's other tests on the real clock. |

That group now runs a third as many packages at once. No test's limits or checks have changed.

**Cost.** The stage takes about a minute longer.
