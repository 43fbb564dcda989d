# G3: Retired keys made a client give a forged round, though honest mirrors were listed

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAFirstWaitComparesEveryServersLineage`, `TestAnswersWaitForThePagesThatCameInTime`, `TestALongLineageIsComparedToItsEnd`, `TestAClientThatMayHaveMissedAHandoverComparesBeforeItAnswers`, `TestAnAnswerThatIsOnlyTheBestToBeHadWaitsForTheComparisonToo`, `TestAHandoverSinceTheLastComparisonAllowsNoForgery`, `TestAServersRoundCoversOnlyTheNextEpoch`, `TestASlowHonestMirrorPreventsAForgery`, `TestHonestMirrorsThatAreAwayForAWholeHearingLetNoForgeryThrough` (expected to fail)

**Now.** [One hearing](../clients-hearing.md) has replaced the fix below. A draw waits for a majority, and a reader hears an honest mirror for 2.5 s.

**A request that hung.** If the thief had most of the list, a lost request excused its mirror for 10 s in Go and 5 s in TypeScript, though that mirror was back. A call now sends a second beside it once it has had its 0.75 s,
and waits for that unless the mirror has been asked without a break. Go also opens another socket beside one that hangs, and keeps the first that opens. The first request runs on, so no wait is shorter.
The tests are `TestASilenceCoversNoLaterRead`, the two after it, and `js/test/unheard.test.js`.

That costs a read 0.75 s beside a silent mirror, if it comes after a break of 0.25 to 1 s or more. So does a wait after a break ([UC5](UC5-wait-is-late-beside-a-hung-mirror.md)).
A busy reader sends that mirror a request every 0.75 s. Repeating the request in the background would delay no read, but would miss a mirror that is back just before one.

**What is left.** A reader is fooled if every honest mirror is away for its whole hearing. No client that goes on beside dead mirrors can prevent that, as is shown below. After such a hearing, a mirror that returns is not always heard at once:

- A failure or a silence stands for up to 0.25 s, and the request at a hearing's end has only 0.2 s.
- If the thief has most of the list, a later read asks a failed mirror only once. A busy reader hears a silent one up to 1 s and a round trip after its return.
- In Go, a question waits for a TLS handshake that is under way, for up to 5 s.
- A client that keeps streams hears the mirror when those dial it again.

Closing these would have every read or round wait beside one bad mirror ([XS4](XS4-failure-covers-later-reads.md)), or add handshakes at one that is overloaded.

**How it showed.** With a retired quorum's keys at one mirror of three, `get` printed a forged round in 33 runs of 40.

**Cause.** Answers left before the lineages had been compared. A forger's long page kept the honest one unchecked until the time was up. A client that
began by waiting, or trusted a recent committee, compared only two mirrors. A client that had been idle, or whose machine had slept, did not wait for
its next comparison. A stale `Latest` and a pending stamp skipped it. A lineage of several pages did not fit in the time.

And a comparison was trusted for a day, so a handover in that day went unseen: 5 of 5 real clients then gave the forged round, beside two prompt honest mirrors.

**Fix.** Every answer passes through `Client.verdictOn`, and leaves only when every mirror *covers* it (`client/comparison.go`). A mirror does so in one of two ways.

- It was asked for its lineage within the last block. A block's seal is vouched for by the committee of the next, so a mirror that serves a block's first round
  already holds the handover at that block's end. If a mirror that is on time shows none, the newest committee has a whole block still to serve, and its keys are not retired keys yet.
  The notice is usually a whole lookahead, but colluders can delay blocks, and only one block is certain. The client counts it as at least 8 s, and at most a minute.
- It has given a round of the answer's epoch, or of the one before. That round's header names the committee of the next epoch. This needs no clock, so it also holds through a halt. Since [PA1](PA1-old-rounds-cover-a-server.md), it counts only while the client follows that mirror.

A comparison waits 0.75 s for each new page of the lineage, and then for the checks of all pages that have come. A client in steady use renews it in the background,
a fifth to a third of the notice early, so a silent mirror delays none of its rounds. The separate timer for mirrors that had failed ([B2](B2-lineage-asked-after-an-hour.md)) is gone.

**Cost.** A new client makes one handshake with every mirror. A mirror whose stream the client follows costs nothing more, but for one request a day. Every other mirror costs a handshake
about every 45 s while the client is in use. For 40,000 clients that only read, with eight mirrors each, that is about 6,000 handshakes a second over all mirrors (calculated; `lab/storm` does not model it).
One silent mirror delays the first answer by 0.75 s, and also the first after a minute without a call.

**What no client can do.** If every honest mirror fails, or takes over 0.75 s, the forged round still leaves, and the client stops only when an honest lineage comes. Take two worlds.
In one, the committee has never changed, mirror A is honest, and B hangs. In the other, A holds the retired keys, and B is honest and answers after a second. The keys make the same signatures
in both, so for that second the client receives the same bytes. P37 obliges it to answer within a second in the first world, so it answers in the second too. Any longer bound only moves the line,
and with none, one dead mirror stops every client. Signs of life do not help: a hostile B can finish its handshake, send a head and drip bytes with no key at all, and P37 covers that as well. The one sign that it cannot fake is a certified handover, and that stops the client already.
Waiting for every mirror was tried, and passed the test, but one silent mirror then cost each new client 10 s. The wait was raised from 0.5 s to what P37 leaves, and this part is given up.
P37 binds only a new client. A later comparison could wait for several seconds under P35, which would only move the line too, and it does not.

The first way also assumes that the honest mirror is on time. While a backlog is cleared after a halt, a block takes less than its span. And on a toy chain whose blocks are under 8 s, the comparison lasts longer than the notice.
Retired keys can also forge rounds of their own time, which is [Q6](Q6-retired-keys-forge-their-past.md).

`WithCommittee` does not depend on any time, but guards only against keys that are older than its committee.

**Run.** Four of the tests fail on 023d439, and `TestAnswersWaitForThePagesThatCameInTime` fails if the wait for the checks is taken out. With real
programs, none of 80 runs of `get` and `watch` printed a forged round, and none of 40 clients of the library gave one.

The tests of the later handover fail on cf67b38. With real programs, none of 5 clients that had compared before the handover then gave the forged round. With honest round trips of 0.8 s, `get` still printed it in 10 runs of 10, and at 50 ms in none.

A tester who attacked the fix with slow honest mirrors showed the slow mirror and the later handover, and found that a first `Wait` could drop a mirror from the comparison ([AG2](AG2-comparison-dropped.md)).

Another tester found [B1](B1-pause-spends-the-wait.md) and [B2](B2-lineage-asked-after-an-hour.md), and showed both cases in TypeScript too ([T10](T10-lineages-compared-too-seldom.md)).

A third tester let forgers make handovers of their own, and overlapped comparisons beside a silent mirror, and found [Y4](Y4-forger-halves-the-wait.md) and [Y1](Y1-overlapping-comparisons.md).
