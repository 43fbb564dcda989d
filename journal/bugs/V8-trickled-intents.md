# V8: Colluders that trickled intents kept a member with a slow disk writing

**State:** fixed. **Found by:** a review. **Test:** `TestIntentsThatTrickleInLeaveAMemberMostOfItsTime`

**How it showed.** In the test a write of the record takes half a hop, and six colluders each send an intent as the write before ends. The member made six writes in a row, and heard next to nothing meanwhile.

**Cause.** Intents shared a write only if they came within an eighth of a hop of the start of the last one. On a slower disk that left no pause at all.

**Fix.** The pause runs from the end of the write, and lasts three times as long as the write did, from an eighth of a hop to three hops. So others' intents take at most a quarter of a member's time, while a write takes under a hop.
That also bounds the writes for renewed intents, of which a colluder can send any number.

**Cost.** A member whose write takes over a quarter of a hop can answer later than the schedule allows for. Such a disk was outside it before.

**What was run.** The test failed without the fix, with six writes where it allows two.
A second tester delayed every sync of real members by up to 400 ms, with f down, and heights were still decided.
