# R16: A stream's opening could pass for a comparison of lineages

**State:** fixed. **Found by:** a review. **Test:** `TestAStreamsOpeningPassesForNoComparisonThatItHasNotMade`

**How it showed.** An attempt at [R12](R12-crowd-collapses.md) counted the request that opens a stream as a comparison, whatever it brought. An honest mirror that was catching up gave an empty page with no total,
and was then not asked again. It got the handover a moment later, but a forged round left. The attempt was undone before any release.

The review's own case, in which that mirror holds the handover from the start, was caught even then: a reader that finds fewer handovers than its own asks again from the first. The test plays both.

**The fix.** A stream asks exactly as a comparison does, from the handover on which its mirror last agreed. That stands for a comparison only if the mirror names a total. It costs nothing.

**Run.** With the rule of that attempt put back, the test's second case returns the forged round. Both pass with the fix.
