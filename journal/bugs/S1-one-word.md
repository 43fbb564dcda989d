# S1: A mirror on an old folder believed its upstreams, and took rounds back

**State:** fixed. **Found by:** a tester. **Test:** `TestNoUpstreamsMakeAMirrorTakeBackARound`, `TestNoWordMakesAServerTakeBackARound`, `TestAServerOnAnOldDiskDeniesNoBlock`

**How it showed.** A mirror that had served round 13 was restarted on an old or empty folder, with one upstream that stood at an old round. It gave an older `latest`, and 404 for round 13.
The promise check saw the same with round 305, as R2.

**Cause.** The mirror took the first upstream's word that there was no newer round.

**Fix.** Our first try asked for the word of f + 1 upstreams. That is not enough: the one honest upstream among them may lag, or be a mirror that believes a liar.
No number of words is enough, since those who know better may be out of reach. So only the clock counts. A server gives no `latest` until it holds the round that was due
at its start, and no 404 for a round that was due by then. The rule is in `internal/api/certain.go`, so members keep it too ([S14](S14-members-take-back.md)).
It covers blocks as well: a server that was on time with the rounds gave 404 for a seal that it had served.

Mirrors must still hear of a halt from an upstream that restarted in it, or they would end their readers' streams. They now ask for `rounds/latest?held=true`, which promises nothing.

**Cost.** A server that starts in a halt, or behind a backlog, answers 503 for `latest` until the beacon has reached the round that was due then. It serves the past, and streams from a given round.
An older server refuses the new parameter, so upstreams must be upgraded before their mirrors.

**Runs.** The tests fail on the old code. The scene `one-word` and its control are sound. In `true-halt`, both restarted mirrors gave 503 for `latest` and kept streams, and had a new `latest` 0.3 s after the halt.
The promise check's step for R2 was not run again.

A second tester changed the lookahead behind an old folder's back, and got a seal denied ([AS4](AS4-longer-lookahead.md)). The change to `TestAHaltIsToldFromBeingBehind` had left one rule unguarded, which `TestARunningMirrorBelievesNoHaltAgainstAProvedRound` now guards.
