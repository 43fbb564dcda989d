# R6b: The TypeScript client said "not yet" on the word of one mirror

**State:** fixed. **Found by:** the promise check. **Test:** `a round that is due is not not-yet on the word of the servers that hold the streams back`, `latest is not stale on the word of the servers that hold the streams back`, `a round that the client has seen is never not-yet`, `a slow clock and two liars deny no public round`

**How it showed.** A mirror that had a client's stream was stuck, or feigned a halt. `get` of a round that good mirrors had held for seconds failed as `not-yet`, 201 times in one run.

**The cause.** If the streams lacked a round too, one denial was believed, to spare the mirrors in a real halt. But the streams came from the same stuck mirrors.
`latest` had the same flaw, and threw a `StaleError`.

**The fix.** Only the clock can make a denial plausible. After any other, `Servers` asks every server at once, and waits for each. A round that the client has
already seen fails as `unavailable`, whatever the servers say. A silent server used to have time for the largest answer that it might send, which was 38 s for a transcript.
It now has 5 s, and earns more only by the bytes that it sends.

**A slow clock.** Two denials were still believed if the clock agreed. With a clock an hour slow, and three liars among four mirrors, 7 real clients of 10 denied a public round. Now every
"not yet" is put to every server, as in [G2](G2-false-not-yet.md). The clock only shortens the wait for silent ones, to 0.7 s.

**The cost.** Each `get` of a future round goes to every listed mirror. In a halt, each `get` of an overdue round and each `latest` goes to every listed mirror, and takes 5 s if one is silent. `wait` and `watch` ask once and then listen, as before.

The first three tests fail on 023d439, and the last on cf67b38. With real programs, the slow clock and the three liars then made none of 10 clients deny the round.

A second tester tried denials that the clock makes plausible, and found [AT2](AT2-stale-on-one-word.md) and [AT5](AT5-fresh-round-refused.md).
