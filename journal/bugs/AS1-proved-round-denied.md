# AS1: A mirror denied rounds that its upstream had just proved

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorDeniesNoRoundThatAnUpstreamHasProved`

**How it showed.** A mirror with one honest upstream was paused for 7 s. As it went on, it said for a moment that public rounds did not exist yet, after 5 pauses of 6.
When the upstream's answers with openings were lost, it said so for eight rounds on end.

**Cause.** The fix for [S14](S14-members-take-back.md) at first let a mirror give 404 for a round that was due, on news of a halt. But any `latest` within eight rounds of the mirror's own counted as such news,
even one that proved the very round to be out.

**Fix.** A mirror answers 503 for every round up to the newest that an upstream has proved. It costs nothing.

**Runs.** The test fails without the fix. With it, neither script gave a 404 on real processes. Without the pause, the old program gave none either.
Another tester read the fix, and found no way round it.
