# Q7: The client's tests now and then crashed the race detector

**State:** fixed. **Found by:** a developer. **Test:** `TestOverloadedMirrorsGetFewHandshakes`

**How it showed.** With `-race`, that test ended with a segmentation fault or a failed check inside the detector, in 3 runs of 8 on cf67b38. No user's program is affected, but CI could fail by chance.

**Cause.** It seems to be a fault of Go 1.26, when many timers that have channels end at one instant of a fake clock. That was inferred from the stack and from the cure, and not proved.

**Fix.** Reads and the pool use an `alarm`, which is built on `time.AfterFunc`. Changing the pool alone was not enough: 5 runs of 16 still crashed. It costs nothing.

**Run.** With both changes, 11 runs of 11 passed. `TestBadServersCostLessThanASecond` then crashed once in the same way, where joint requests sleep for no time. With an alarm there too, its cases of denial passed 12 runs of 12.

**Again.** `TestAMajorityThatLiesAboutTheTimeCostsOneHearing` crashed too. In a bubble, Go runs a timer that is set for no time on the goroutine that sets it, with a context of the detector that the whole bubble shares.
Three fake servers did that at once. They now set no timer for no time, and nor does a verdict's wait. The case had crashed in 2 runs of 6, and then passed 22 of 22. `time.AfterFunc` alone was no cure.
