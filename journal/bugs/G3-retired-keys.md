# G3: Retired keys made a client give a forged round, though honest mirrors were listed

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAFirstWaitComparesEveryServersLineage`, `TestAnswersWaitForThePagesThatCameInTime`, `TestALongLineageIsComparedToItsEnd`, `TestAClientThatMayHaveMissedAHandoverComparesBeforeItAnswers`, `TestAnAnswerThatIsOnlyTheBestToBeHadWaitsForTheComparisonToo`, `TestASlowHonestMirrorPreventsAForgery`, `TestAHandoverSinceTheLastComparisonAllowsNoForgery`

**How it showed.** With a retired quorum's keys at one mirror of three, `get` printed a forged round in 33 runs of 40.

**Cause.** Answers left before the lineages had been compared. A forger's long page kept the honest one unchecked until the time was up. A client that
began by waiting, or trusted a recent committee, compared only two mirrors. A client that had been idle, or whose machine had slept, did not wait for
its next comparison. A stale `Latest` and a pending stamp skipped it. A lineage of several pages did not fit in the time.

**Fix.** Every comparison is of all mirrors, and every answer passes through `Client.verdict`. That waits half a second for each page of the proved
lineage, and then for the checks of all pages that have come. Only a client whose streams have run all along does not wait for its daily comparison.

**Cost.** A new client makes one handshake with every mirror: up to ten with a list of eight, where it made four. `lab/storm` does not model those.
One silent mirror delays the first answer by half a second.

**What is still open.** A retired quorum's keys can still make a client give a forged round in two ways. The last two tests show them, and are expected to fail.

- Every honest mirror takes over half a second, handshake included, or fails the comparison. With real programs and round trips of 0.8 s, `get` printed
  the forged round in 10 runs of 10, and at 50 ms in none. The client stops only when an honest lineage comes, and a mirror that failed is asked
  again after about a minute. Waiting for every mirror was tried, and passes that test. But one silent mirror then costs each new client 10 s, where P37 promises
  under 1 s, and an honest mirror that is slower still cannot be told from a dead one. It was not kept.
- The handover came after the client's last comparison, which may be a day old, and the client reads from the forger. With real programs, 5 of 5 such
  clients gave the forged round, beside two prompt honest mirrors. Only a comparison before every answer would end that, which was not tried.

`WithCommittee` does not depend on any time, but guards only against keys that are older than its committee.

**Run.** Four of the tests fail on 023d439, and `TestAnswersWaitForThePagesThatCameInTime` fails if the wait for the checks is taken out. With real
programs, none of 80 runs of `get` and `watch` printed a forged round, and none of 40 clients of the library gave one.

A tester who attacked the fix with slow honest mirrors showed those two cases, and found that a first `Wait` could drop a mirror from the comparison ([AG2](AG2-comparison-dropped.md)).

Another tester found [B1](B1-pause-spends-the-wait.md) and [B2](B2-lineage-asked-after-an-hour.md), and showed both open cases in TypeScript too ([T10](T10-lineages-compared-too-seldom.md)).
