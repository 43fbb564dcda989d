# ZC1: A mirror with a slow clock lets restored members fork

**State:** open. **Found by:** a tester. **Test:** `TestASlowClockMakesNoOldBlockCountAsFollowed`, expected to fail

**How it shows** (one run, with no control). Three members of four returned on snapshots. The only mirror to answer had gone down 15 blocks before those were taken, and returned with its clock 120 s slow.
Round 46 had a second value 23 s later (P1). It is a case of [M1](M1-old-disk-fork.md).

**Cause.** A block counts as followed if its scheduled start is after the mirror came into touch. A slow clock makes that true of blocks that it has only copied from the restored members.

**No fix was tried.** One option is to count only heights beyond those that the upstreams held when the mirror came into touch. Another is for the member to compare the mirror's clock with its own.
