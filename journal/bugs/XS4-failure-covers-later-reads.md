# XS4: A hearing in which the honest mirrors failed covered later reads

**State:** fixed. **Found by:** a tester. **Test:** `TestAFailureCoversNoLaterRead`, `TestALaterReadWithoutAMajorityHasTheWholePatience`, `TestAReadThatWentOnWithoutAMirrorMakesNoLaterWaitOnTime`, `js/test/unheard.test.js`

**How it showed.** The honest mirrors were away for one hearing. For a minute after, both clients returned rounds that retired keys had forged, though those mirrors were back.

**Cause.** A question covered later calls, whether it had been answered or not. And a read that had gone on without a majority made the client on time for streams that it opened later.

**Fix.** Only an answer covers later calls (`client/unheard.go`, `js/src/client/unheard.ts`). A failure stands for at most 0.25 s. After that, a call asks the mirror again and waits for the outcome.
Without a majority it holds a whole new hearing, for a silent mirror too. New streams always begin late.

**Cost.** The times are from the tests' simulated clock, or follow from the limits.

| the list | a read that is not the first |
| --- | --- |
| A majority, and a mirror that refuses | One more request and its round trip, at most four times a second. |
| A majority, and a mirror that hangs | Up to 0.75 s, each time that its question has failed. A silent one's does so after 10 s in Go, and 5 s in TypeScript. |
| No majority and no pinned mirror | 2.5 to 2.7 s, unless it follows the last within 0.25 s. |

A client that waits for one round after another pays only for the first.

**Failed attempts.** The new hearing was first timed from when the answer came, and not from the call. A slow read then spent the patience twice, and a watch spent it for each batch.
Asking again for each round of the feeds made rounds 4.4 s late beside mirrors that lie about the time.

**A test was replaced.** TypeScript's "asks every server again after a block" required that a server which had confirmed nothing is not asked at the next read. That is this bug. Its server now shows a pin, and its assertions are the same.

What is left is in [G3](G3-retired-keys.md).
