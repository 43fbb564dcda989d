# KB10: On crowded cores, 120 members put rounds over 5 s apart

**State:** open. **Found by:** the fault scenarios. **Test:** `TestAllOf120SeatsAreReplacedOnTimeOnEightCores`

    taskset -c 0-7 go test ./cmd/tallylab -run 120Seats -crowded -timeout 1h

**How it showed.** `replace-all` had [a gap of 5.8 s](../results/handovers.md) with about 200 processes on 8 cores (P20). On five such machines, its longest was 2.2 s.

**Cause.** Every core was busy for a fifth of that run. At a handover [all members have the same work at once](../handovers-under-faults.md), and each had a twenty-fifth of a core for it.

**What was tried.** That page has the work that was made cheaper or spread out. Nothing has been tried since.

**The test's first run was far worse.** It repeats the failed run's settings, and was played once, at `3c43fcbb`, on a virtual machine of 8 cores that did nothing else. No answer was wrong, but **the longest gap was 100 s,** and the second change did not come within 500 s.
The new committee's first block took 6 minutes 13 s, with 31 more members starting beside it. The cores were full throughout, and the low priority, at which blocks are made, got under 1% of them in the second half.
Rounds that were sealed came late too. Agreement then went on by itself. Whether the product has grown dearer since the first run, or the machines differ, is not known: `e9cccf82` was not played there.

`e9cccf82` then played the same scenario once, on another idle machine of 8 cores. It failed too, with gaps of up to 13.7 s, where the newer code had had 11.4 s by that round.
But its script gave up at 173 s, when a member did not give its metrics in time. That is before the new committee's slow block was over, so the question stays open.
