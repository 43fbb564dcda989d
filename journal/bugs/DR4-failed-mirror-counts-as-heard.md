# DR4: A mirror that had failed counted as heard

**State:** fixed. **Found by:** a review. **Test:** `TestAnHonestMirrorThatIsBackWithinTheHearingPreventsAForgery`, `TestAHearingThatNobodyWaitsForAsksAFailedMirrorAgain`

**How it showed.** Two honest mirrors of three gave 503 for 300 ms, and the Go client at once returned a round that retired keys had forged.

**Cause.** A hearing waited only for requests that were under way. TypeScript had the same rule.

**Fix.** A mirror that has failed gets as long as a silent one, and is asked again after 0.5, 1.25 and 2.25 s.

**Cost.** A dead mirror delays a first read by 0.75 s, or by 2.5 s without a majority.

**What the fix got wrong.** It left [XS4](XS4-failure-covers-later-reads.md) and [XS5](XS5-patience-not-spent.md). It also had a draw ask a dead mirror at 2.25 s and again at 2.5 s,
so `TestADrawWaitsForAMajorityAndSaysWhy` could count 64 requests where it allows 62. A draw's 2.5 s now run from the last repetition.
And tests swapped a fake server with no lock, which raced with the repetitions. They now take the fleet's.
