# W5: Register slept through its window

**State:** fixed. **Found by:** a tester. **Test:** `TestRegisterDoesNotSleepThroughItsWindow`

**How it showed.** With a clock that was 5 minutes slow, or that jumped as it does after a machine has slept, every draw was void.

**Cause.** `Register` worked out once how long it was until the window, and slept that long on one timer.

**Fix.** It never pauses for longer than a block, and goes by the newest verified stamp as well as by the clock.

**Cost.** One look-up in each block at each mirror, during a long wait.

**Run.** The test fails on 023d439. The real command registered in 4 s with either clock, twice each. No real machine was suspended.

A second tester read the fix for a clock that could make it miss the window, found none, and did not run the real programs again.
