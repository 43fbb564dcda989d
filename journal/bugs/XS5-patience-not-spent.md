# XS5: A client gave an honest mirror less than the promised time

**State:** fixed. **Found by:** a tester. **Test:** `TestAnAnswerToAnOlderQuestionIsNoSayOnANewBlock`, `TestAMirrorThatIsBackAsTheHearingEndsPreventsAForgery`, `js/test/unheard.test.js`

**How it showed.** Both clients returned a round that retired keys had forged, before their 2.5 s were over. They also did so when the honest mirrors had been away for only 2.38 s.

**Cause.** The answer to an older question's repetition counted for the newest hearing, though it had no pin of that hearing's block. And the last repetition went out at 2.25 s.

**Fix.** A mirror is heard on a block only if it has confirmed it, or answered a question that covers it. One that failed before the wait ended is asked once more at the end, and has 0.2 s for that.

**Cost.** A first read beside a dead mirror takes one more round trip, and at most 0.95 s or 2.7 s in all.
