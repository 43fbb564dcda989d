# S14: Members that were emptied, paused or cut off denied public rounds

**State:** fixed. **Found by:** a review. **Test:** `TestNoWordMakesAServerTakeBackARound`, `TestAMemberNeverDeniesARoundThatIsDue`, `TestAMirrorNeverDeniesARoundThatIsDue`, `TestAMirrorThatReachesOnlyALiarDeniesNoPublicRound`, `TestARoundThatIsDueAndAtNoServerIsOverdue`, `a round that is due and at no server is overdue, though a liar denies it`

**How it showed.** The journal admitted three cases, and a review listed them. A paused or cut-off member said 404 of a public round for 5 s. Two honest members that were cut off with the colluders believed in a halt.
And an emptied member among others that were behind took back what it had served, which the scenario `amnesia-fork` excused as `Misled`.
A tester then showed the last with no colluder, by two empty disks in a halt, and showed that a newcomer on a disk one round old took `latest` back.

**Cause.** A member took the word of others, or a few seconds of patience, for proof that a round was not out. But a halt looks just like being cut off from a quorum.

**Fix.** Members keep the rule of [S1](S1-one-word.md): after a start, only the clock shows that they have all that they may have served. And a member never says that a round which is due does not exist. It answers 503.
The excuse `Misled` is gone from the checker.

At first a mirror still gave 404 if an upstream had told it of a halt, because clients told a halt by the 404. So one that heard only liars, or an upstream that lagged, denied public rounds. Now no server denies a round that is due.
Its 503 has `"overdue": true`. The clients count that as no fault, ask every other server, and then fail with `ErrOverdue` or `overdue`, even if a liar has said 404. The commands and the page say that the round is late at these mirrors.
A running server's `latest` may still lag in these cases, which takes nothing back.

**Cost.** That of S1. In a halt, `Get` of a round that is due gives `ErrOverdue`, where it gave `ErrNotYet`. An older client takes that 503 for a fault of the mirror. Streams and `latest` are as they were.

**Runs.** Each test fails without its part of the fix. `amnesia-fork` passes without the excuse. The tester's scripts are sound: that for empty disks with kills and with a partition, and that for the newcomer. Their controls were not run.

A second tester paused a mirror that had only an honest upstream, and got 404 for public rounds ([AS1](AS1-proved-round-denied.md)). The first tester's cases are [K1](K1-two-empty-disks-in-a-halt.md) and [K5](K5-newcomer-takes-latest-back.md).

A third found [Y2](Y2-overdue-on-one-word.md), and halted a beacon beside clients and mirrors of two older builds, and behind nginx. All had the next round as soon as the halt ended, and nginx kept no 503.
But nginx passes a 503 on to its next mirror, so in a halt a request waits once at each: `?wait=2s` took 4 s with two behind it.
