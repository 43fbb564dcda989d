# CV1: A small test volume kept the length of an unsynced file

**State:** fixed. **Found by:** CI. **Test:** `TestTheSyncOfOneFileSavesNoOtherFromAPowerCut`

**How it showed.** `TestEveryTicketGetsItsReceipt/power_cuts/node` panicked with "an unsynced write survived, so this was no power cut". It had passed in every earlier run.

**Cause.** A volume writes a canary just before its power cut, and expects to find it empty. That rests on ext4's delayed allocation, which the kernel turns off when fewer blocks are free than its per-core counters could be wrong by: 32 MiB on 32 cores. The offices' volume had 32 MiB in all. So if the office synced a sale between the canary and the cut, the journal took the canary's length along, and it came back as zeros. The new test makes that order certain, and failed three times of three. The product was not at fault.

**Fix.** Every volume gets 2 GiB of headroom, which is enough for about 250 cores. The canary's check is unchanged. The twin was in `.ci/run`, whose plain `sync` for one stage could save the canaries of another. It now syncs only the machine's own file systems.

**Cost.** None: the images are sparse. The offices' power cuts now leave short files where they could leave zeros. The fault `damaged files` still adds zeros.

An independent review found the tests as strict as before, but for those zeros.
