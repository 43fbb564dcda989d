# LD6: A test of what travels at the due time counted requests for the past

**State:** fixed. **Found by:** a run of the tests on busy cores. **Test:** `TestOnlyTheOpeningTravelsAtTheDueTime`

**How it showed.** The test wants 48 bytes for a round, and counted up to 2,844. It failed in 12 of 360 runs, with six at a time on two cores.

**Cause.** The test was wrong. It began to count as soon as a new mirror lacked nothing. In the failures that were read, a second request for some of that past was answered only afterwards.

**Fix.** The test restarts the mirror on its complete folder, and begins to count once that has compared lineages. It counts the same bytes as before, and wants the same 48.

**Cost.** None.

**What was run.** It passed 600 of 600 runs under the same load. It fails if the mirror is made to fetch an epoch's shares with each opening.

A tester checked that the new test is as strict on the 48 bytes. It now measures a mirror that has restarted.
