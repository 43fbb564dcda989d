# G3: Retired keys made a client give a forged round, though honest mirrors were listed

**State:** fixed. **Found by:** a tester. **Test:** `TestAFirstWaitComparesEveryServersLineage`, `TestAnswersWaitForThePagesThatCameInTime`, `TestALongLineageIsComparedToItsEnd`, `TestAClientThatMayHaveMissedAHandoverComparesBeforeItAnswers`, `TestAnAnswerThatIsOnlyTheBestToBeHadWaitsForTheComparisonToo`

**How it showed.** With a retired quorum's keys at one mirror of three, `get` printed a forged round in 33 runs of 40.

**Cause.** Answers left before the lineages had been compared. A forger's long page kept the honest one unchecked until the time was up. A client that
began by waiting, or trusted a recent committee, compared only two mirrors. A client that had been idle, or whose machine had slept, did not wait for
its next comparison. A stale `Latest` and a pending stamp skipped it. A lineage of several pages did not fit in the time.

**Fix.** Every comparison is of all mirrors, and every answer passes through `Client.verdict`. That waits half a second for each page of the proved
lineage, and then for the checks of all pages that have come. Only a client whose streams have run all along does not wait for its daily comparison.

**Cost.** A new client makes one handshake with every mirror: up to ten with a list of eight, where it made four. `lab/storm` does not model those.
One silent mirror delays the first answer by half a second. An honest mirror that is slower than that cannot be told from a dead one, and stops the
client only afterwards. `WithCommittee` does not depend on any time.

**Run.** Four of the tests fail on 023d439, and `TestAnswersWaitForThePagesThatCameInTime` fails if the wait for the checks is taken out. With real
programs, none of 80 runs of `get` and `watch` printed a forged round, and none of 40 clients of the library gave one.
