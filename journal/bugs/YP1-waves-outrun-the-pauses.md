# YP1: When mirrors die in quick waves, a round is up to 2 s late

**State:** open. **Found by:** the promise check, and then a tester. **Test:** `TestMirrorsThatDieInWavesDelayNoRound`, expected to fail

**How it shows.** Three of six mirrors are killed for 7 s. Within 2.5 s of their return, others are killed. In some waves, a few of 400 deliveries to Go clients are then late, though three mirrors are good.
The worst took 1,960, 1,700 and 1,103 ms in three runs of 100 clients, and 1,720 ms in the promise check. With 30 s between waves, on the same crowded core, it took 444 and 475 ms.
No value is wrong, and P30's 5 s holds. P31 is kept for one bad mirror, but not as the Go client's documentation words it: "while any one of them is good".

**Cause.** It is in `internal/feeds/dial.go`, whose rules the TypeScript client shares. The pause before a dead mirror is dialled again doubles up to 16 s, so the client has not yet rejoined those that came back.
When its last streams die, it still waits an eighth of that pause, dials one mirror at a time, and puts its search off by 1.5 s. This was read, not traced.
The rules alone show it, with no network: 4 of 20 seeds have a round 720 to 1,400 ms late. With 40 s from wave to wave, none has one over 250 ms late.

**Why it is open.** Those delays spare mirrors a crowd's handshakes, which already overwhelm them after a crash of all ([KB21](KB21-briefs-load-loses-reads.md)). Shorter ones need a test under the full load. No fix was tried.
