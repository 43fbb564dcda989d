# WO3: A mirror never followed the first block after a start

**State:** fixed. **Found by:** a tester. **Test:** `TestAnUpgradeToGuestsHaltsNothing`, and `TestGuests` in the simulation

**How it showed** (two runs of two). One listed mirror was dead. Everything else was killed three times, a block apart, and the members then abstained for good (P24). With two blocks between the kills, the beacon went on.

**Cause.** Since [YG1](YG1-stale-word-lifts-the-guard.md), a rise counted only for the block after the word before. But a real member's word goes from 0 straight to its first block, so that counted for block 1.
Each restart left the mirror one more block behind. The tests' mock members always named the block before, which hid this.

**Fix.** A rise also counts for the block after the one that the mirror had followed at the word before. A mirror asks from its start, and not only once it holds a new block. The tester's script now goes on (one run).

| option that lost, by reasoning | why |
| --- | --- |
| Count for the block after the one that the mirror *held* at the word before | It mends the upgrade too. But an emptied mirror holds all of the restored members' blocks, so one false rise would vouch for them. |
| Count a rise from 0 in full | A paused mirror may have heard that 0 long ago. |

**Cost.** After a start, a mirror asks each upstream once a second until it has followed a block.

**What is left.** After the upgrade from `bd7d54a`, a mirror has followed nothing to count from, so it needs two blocks. The tester's halt within that time still shows. The changelog's step now allows for it.

**Since then,** [guests](../guests.md) have replaced the rule above. A mirror counts nothing, so no restart leaves it behind.
