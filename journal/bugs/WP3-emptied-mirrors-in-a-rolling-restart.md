# WP3: Mirrors that are emptied during a rolling restart halt the beacon

**State:** fixed. **Found by:** a tester. **Test:** `TestMembersRestartAndHandOverBesideADeadMirror`, and `TestGuard` in the simulation

**How it shows** (two runs of two, and a random run of 11 members). Members restart one by one, all within a block, and meanwhile every mirror that they list comes back empty.
Each member that restarts after that abstains. Once more than f do, no block is agreed, so no mirror can follow one (P16, P24). With the mirrors' disks kept, every round was on time.
The log's advice then points to the runbook's entry on a lost block, which is the wrong one.

**Cause.** It is the price of [WL1](WL1-every-listed-mirror-emptied.md)'s guard, since members cannot tell this from a restore.

**Fix.** They can tell after all, since [each has peers that still vote](../leave-to-vote.md). We had thought that every fix could give two values. What is left, in the midst of a handover's vote, is under [WA1](WA1-restarted-relay-is-an-emptied-mirror.md).
