# G2: A published round was called unpublished on one mirror's word

**State:** fixed in part. **Found by:** a tester. **Test:** `TestMirrorsThatFeignAHaltAreNotBelieved`, `TestABurstOfReadsGetsPastServersThatRefuse`, `TestANewClientsBurstOfReadsGetsPastOneLiar`, `TestADenialIsPassedOnOnlyIfEveryServerWasHeard`, `TestARoundThatWasSeenIsNeverCalledUnpublished`, `TestAClockThatARoundHasProvedSlowExcusesNoDenial`, `TestASlowClockAndTwoLiarsDenyNoPublicRound`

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

**What is still open.** A client whose clock is slow takes a public round for not due, and may then believe one or two mirrors. With real programs, a
clock that was 5 minutes slow, and three liars among four mirrors, 7 of 20 clients did so. With a true clock none did. The clock now excuses no denial once
the client has seen a round that came over a period early by it, so this takes a client that has seen no such round. Its test,
`TestASlowClockAndTwoLiarsDenyNoPublicRound`, is expected to fail.

Putting every denial to every mirror was tried, and ends the bug. But one silent mirror then makes `Get` of a future round take 5 s, where `TestErrors`
allows 1 s, and each poll that comes too early goes to all mirrors. It was not kept.

**A test was replaced.** `TestALateBeaconStartsNoStampede` wanted two of ten mirrors left unasked while reads were told that a round is missing, which
this rule forbids. That demand now holds for a client that only waits. With reads, each mirror may get two connections, and the requests are counted.

**Run.** Four of the tests fail on 023d439, and that of the new client failed with only the first fix. With real programs, none of 500 reads failed
when a mirror was cut off, and none when one was killed. The second tester's scene gave no false answer.

A tester who attacked the fix with bursts beside a liar found that a mirror counted as asked though the request had never left the client ([AG1](AG1-request-never-sent.md)).

The slow clock misleads the TypeScript client too ([R6b](R6b-not-yet-in-typescript.md)).
