# FL1: A new Go client dialled a mirror for a seal that the mirror had just given

**State:** fixed. **Found by:** CI. **Test:** `TestAServerIsNotAskedAgainForTheSealThatItsStreamFetched`, `TestAStreamCrossesHandoversWithNoLag`

**How it showed.** Since the fix of [Q6](Q6-retired-keys-forge-their-past.md), the second test failed with "4 connections", in 25 runs of 40 on two busy cores.

**Cause.** A stream fetches the seals of up to two blocks, and they counted as its mirror's part in the comparison only once it had both. The second seal can bring news of a handover,
and the first block must then be compared at once. That comparison raced the stream, and if it won, it opened a connection to ask the same mirror for the first seal again. No answer was wrong or late.

**Fix** (`client/stream.go`, `client/past.go`). Each seal counts as soon as the stream has it, which also cures [PB2](PB2-stream-fetches-a-seal-twice.md). The test's limit is unchanged. Its third connection goes to the other mirror, whose stream is new and has shown no seal yet.

**Cost.** None.

**What was run.** The first test failed 10 times in 10 without the fix, and passed 20 times in 20 with it. The second then passed 30 times in 30. The TypeScript client was not changed, and was not tried for this.

A second tester had `tallyglass watch` follow two real mirrors through renewals. Of its 16 requests for seals, one repeated an earlier one to the same mirror, and it missed no round.
