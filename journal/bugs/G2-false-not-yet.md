# G2: A published round was called unpublished on one mirror's word

**State:** fixed. **Found by:** a tester. **Test:** `TestMirrorsThatFeignAHaltAreNotBelieved`, `TestABurstOfReadsGetsPastServersThatRefuse`, `TestANewClientsBurstOfReadsGetsPastOneLiar`, `TestADenialIsPassedOnOnlyIfEveryServerWasHeard`, `TestARoundThatWasSeenIsNeverCalledUnpublished`, `TestAClockThatARoundHasProvedSlowExcusesNoDenial`, `TestASlowClockAndTwoLiarsDenyNoPublicRound`, `TestEarlyPollsAreSharedAndStillReachEveryServer`

**How it showed.** When one mirror of eight failed, most of a burst of reads failed, many with `ErrNotYet`. The promise check found the same answer
behind mirrors that feign a halt, which is the Go part of R6. A second tester found it in a new client's burst, after the first fix (N5).

**Cause.** A read could end with a denial while mirrors were unasked: when the budget for retries was spent, when a stream still awaited the round,
when the caller's time ran out, and when a tolerated `Latest` became stale during the call.

**Fix.** A retry from a mirror that has failed to one that has not needs no credit. After two denials of a round that is due, or after one if the
budget would end the read, every other mirror is asked, outside both budgets. A call that ends sooner keeps only the text of its denials, so its error
matches neither `ErrNotYet` nor `StaleError`. `Get` never denies a round that is older than one which the client has seen. `tallyglass get` no longer
reports a forgery because one mirror forges while others say "not yet" (`TestOneForgerDoesNotTurnNotYetIntoAForgery`).

**Cost.** In a halt, a client that reads holds a connection to every mirror. Its reads of one thing share their requests to the further mirrors, at
one a second (`client/together.go`), so such a read may take a second. With a silent mirror in the list, a denial takes until that mirror's request
has timed out, which is 5 s for a round.

**A slow clock.** At first, one or two denials were believed if the round was not due by the client's clock. With a clock that was 5 minutes slow, and three liars among four mirrors,
7 of 20 real clients denied a public round. Putting every denial to every mirror was tried, and dropped, because a silent mirror made `Get` of a future round take 5 s, where `TestErrors` allows 1 s.
Now every mirror is asked whatever the clock says, and the clock only bounds the wait. If it too says that the round is not due, mirrors that are silent for 0.7 s after their requests have left count as asked.
One that is answering other requests is not silent, and is waited for. So a false "not yet" takes a slow clock, a denial, and no good mirror within 0.7 s, which looks just like a future round beside dead mirrors.

An early poll now reaches every mirror, and keeps a connection to each for 30 s. Polls for one round share their requests to the further mirrors, at one a second, so a repeated poll may take a second, or 1.7 s beside a silent mirror.

**A test was replaced.** `TestALateBeaconStartsNoStampede` wanted two of ten mirrors left unasked while reads were told that a round is missing, which
this rule forbids. That demand now holds for a client that only waits. With reads, each mirror may get two connections, and the requests are counted.

**Run.** Four of the tests fail on 023d439, and that of the new client failed with only the first fix. With real programs, none of 500 reads failed
when a mirror was cut off, and none when one was killed. The second tester's scene gave no false answer.

The last two tests fail on cf67b38. With real programs, the slow clock and the three liars then made none of 20 clients deny the round.

A tester who attacked the fix with bursts beside a liar found that a mirror counted as asked though the request had never left the client ([AG1](AG1-request-never-sent.md)).

The slow clock misled the TypeScript client too ([R6b](R6b-not-yet-in-typescript.md)).

Another tester let a call end early beside a mirror that said `overdue`, and found [Y2](Y2-overdue-on-one-word.md).
