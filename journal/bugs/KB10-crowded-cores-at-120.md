# KB10: On crowded cores, 120 members put rounds over 5 s apart

**State:** open. **Found by:** the fault scenarios. **Test:** `TestAllOf120SeatsAreReplacedOnTimeOnEightCores`

    taskset -c 0-7 go test ./cmd/tallylab -run 120Seats -crowded -timeout 1h

**How it showed.** `replace-all` had [a gap of 5.8 s](../results/handovers.md) with about 200 processes on 8 cores (P20). On five such machines, its longest was 2.2 s.

**Cause.** Every core was busy for a fifth of that run. At a handover [all members have the same work at once](../handovers-under-faults.md), and each had a twenty-fifth of a core for it.

**What was tried.** That page has the work that was made cheaper or spread out. Nothing has been tried since. The test repeats the failed run's settings, but has not itself been played.
