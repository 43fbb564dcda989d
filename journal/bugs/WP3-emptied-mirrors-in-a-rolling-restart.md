# WP3: Mirrors that are emptied during a rolling restart halt the beacon

**State:** open. **Found by:** a tester. **Test:** that of [WA1](WA1-restarted-relay-is-an-emptied-mirror.md), which has the same cause

**How it shows** (two runs of two, and a random run of 11 members). Members restart one by one, all within a block, and meanwhile every mirror that they list comes back empty.
Each member that restarts after that abstains. Once more than f do, no block is agreed, so no mirror can follow one (P16, P24). With the mirrors' disks kept, every round was on time.
The log's advice then points to the runbook's entry on a lost block, which is the wrong one.

**Cause.** It is the price of [WL1](WL1-every-listed-mirror-emptied.md)'s guard, since members cannot tell this from a restore.

**No fix was tried,** and we know of none that cannot give two values. [The runbook](../../docs/RUNBOOK.md#more-than-39-members-are-down) has the ways out.
