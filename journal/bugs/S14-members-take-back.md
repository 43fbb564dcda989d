# S14: Members that were emptied, paused or cut off denied public rounds

**State:** fixed in part. **Found by:** a review. **Test:** `TestNoWordMakesAServerTakeBackARound`, `TestAMemberNeverDeniesARoundThatIsDue`, `TestAMirrorDeniesARoundThatIsDueOnlyOnNewsFromSinceThen`, `TestAMirrorThatReachesOnlyALiarDeniesNoPublicRound`

**How it showed.** The journal admitted three cases, and a review listed them. A paused or cut-off member said 404 of a public round for 5 s. Two honest members that were cut off with the colluders believed in a halt.
And an emptied member among others that were behind took back what it had served, which the scenario `amnesia-fork` excused as `Misled`.
A tester then showed the last with no colluder, by two empty disks in a halt, and showed that a newcomer on a disk one round old took `latest` back.

**Cause.** A member took the word of others, or a few seconds of patience, for proof that a round was not out. But a halt looks just like being cut off from a quorum.

**Fix.** Members keep the rule of [S1](S1-one-word.md): after a start, only the clock shows that they have all that they may have served. And a member never says that a round which is due does not exist. It answers 503.
A mirror says so only if an upstream has told it of a halt since that round fell due. The excuse `Misled` is gone from the checker.

**What is left.** A running mirror that reaches only liars, or members that are themselves misled, believes in the halt and gives 404 for a round that it never held. The last test shows that, and is expected to fail.
The cure is for mirrors too to answer 503 for every round that is due. We did not take it, because clients count a 503 against a mirror, and tell a halt by the 404. They would have to change first.
A running server's `latest` may still lag in these cases, which takes nothing back.

**Cost.** That of S1. In a halt, a client that reads from members is told that they are unavailable, and not that the round is not published yet.

**Runs.** The first three tests fail on the old code. `amnesia-fork` passes without the excuse. The tester's scripts are sound: that for empty disks with kills and with a partition, and that for the newcomer. Their controls were not run.

A second tester paused a mirror that had only an honest upstream, and got 404 for public rounds ([AS1](AS1-proved-round-denied.md)). The first tester's cases are [K1](K1-two-empty-disks-in-a-halt.md) and [K5](K5-newcomer-takes-latest-back.md).
