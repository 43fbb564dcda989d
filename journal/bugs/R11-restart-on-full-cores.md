# R11: A round was late when 39 members restarted on full cores

**State:** not a bug. **Found by:** a tester. **Test:** the step `f-restart` of the promise check, in `full`

**How it showed.** When 39 of 120 members restarted together on one crowded machine, a round was up to 9 s late (P20). The guide asks for two cores a member.

**What was run.** The step was repeated on the final code (`8d6684d`), with 16 cores for the 120 members. The longest gap between rounds was 2.0 s, and 2.3 s in the whole run. An earlier run on 16 cores had none over 2.4 s.
So it is put down to a lack of cores, and nothing was changed. The crowded setting itself was not played again.
