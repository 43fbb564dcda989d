# YG1: An upstream's stale word let restored members fork

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsNoGuestEndsNoWait`, `TestEveryGuestMustAnswer`

**How it showed.** Three members of four returned on snapshots, and the only mirror to answer had gone down long before those were taken. Rounds got two values (P1) in three cases, each run once. The older rule had halted in all.
In one, the mirror's pin had been cut off at the time of the snapshots. In the others, its upstreams were mirrors that were restored with the members, as the guide's layout allows.

**Cause.** [ZC1](ZC1-slow-mirror-lifts-the-guard.md)'s fix took an upstream's word for what had been followed, however old that word was.

**Fix.** Only a rise of the word counts, and only for the block after the word before. So a mirror that was away gains one height at most, and a first answer gives 1, which vouches for no block.
That 1 was [WO1](WO1-stale-word-counts-as-an-answer.md). [WO2](WO2-balancer-makes-a-rise.md) and [WO3](WO3-first-block-is-never-followed.md) were also found in this rule, and have its present form.

| option that lost, by reasoning | why |
| --- | --- |
| Ask the clock too, as before | A slow clock and a stale pin would still fork, and [ZC2](ZC2-fast-clock-stops-following.md) would be back. |
| Count a whole rise if the last answer was recent | A frozen machine's clocks show no gap. |
| Count a word once the upstream has gone beyond it | The mirror would always be a block behind, which uses up the slack that a power cut needs. |

| on real processes, once each | result |
| --- | --- |
| the three cases of this bug, WL1, XK4, a paused mirror, and snapshots of two ages | no vote |
| ZC1 | one value |
| ZC2, and a second kill in a backlog | went on |
| all are killed: five times at random, before round 1, in a late chain's first backlog, behind a relay or a mirror's mirror, or after their mirrors | went on |
| the only live mirror was down together with a member | **halted,** as before ZC1's fix ([UP3](UP3-second-halt-waits-for-a-dead-mirror.md)) |

**Cost.** That halt. After a start, a mirror follows nothing new until its upstreams agree the next block, and asks them each second meanwhile.

**Tests that changed.** The mock members of `followed_test.go` gave one word from the start, which is this bug. They now go up to the same heights in the mirror's sight, and a block that the mirror lacks has a test of its own.
The rule is in neither the model nor the simulation.

**Since then,** [guests](../guests.md) have replaced the rule above. The stale mirror is no guest, and the absent one is awaited. No clock and no upstream's word is read.
