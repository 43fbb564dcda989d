# V5: With f members down, one broken link stops agreement

**State:** open. **Found by:** a tester. **Test:** `TestWithFDownOneBrokenLinkStopsNothing`, which is expected to fail

**How it showed.** With f members down, the link between two of the others was cut. No block was agreed until it came back, and then one was within 3 s.
Before [the fix for M3](M3-empty-disk-halt.md), blocks went on. `status` counts both members as voters, so its banner looks like that for a lost block. The runbook now has operators check their links first.

**The cause.** Members pass on each other's votes, but not their intents or the answers to those. So a member votes only while it has links of its own to q − 1 others. Before, it needed those only after a start.
Colluders that stay silent do as well as members that are down, but they cannot break a link between honest members.

**Why it is open.** Only the link shows who has witnessed an intent. To be passed on, that answer would have to be signed, over the committee, the height and the member that it is for. A waiting member would then ask
a few peers to carry its intent to those that it cannot reach, at a pace that colluders cannot turn into a flood. That changes what the safety of a vote rests on, and there was no time to have it attacked, so it was not built.

**Why the fix for M3 stays.** This halt takes more than f faults, leaves no 81 members that all reach each other, and ends by itself with the link or with one more member. No value is at risk.
The old bugs were a halt that needed a resume, and [a second vote](M6-second-ballot.md).

**What was run.** Each member was a process, with f down and one link through a relay that then stopped.

| members | before the fix for M3 | after |
| --- | --- | --- |
| 6 | 6 blocks in 40 s, and rounds on time | no block, in 2 of 2 runs |
| 7 | 6 blocks in 40 s, and rounds 5 s late on a short lookahead | no block; with the relay left running, 6 blocks |
