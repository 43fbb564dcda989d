# ZC2: After a mirror's clock was briefly fast, restarted members do not vote

**State:** open. **Found by:** a tester. **Test:** `TestAMirrorFollowsOnceItsFastClockIsSetRight`, expected to fail

**How it shows** (one run, with no control). Four members listed two `restore-from` mirrors, of which one was dead. The other started with its clock two hours fast, and was set right after 3 s.
Two members were then restarted in turn. Both abstained, and the beacon halted with every member up (P24).

**Cause.** `followed.look` notes by the wall clock since when the mirror has been in touch. After a step back that time lies ahead, so no block counts as followed, and members wait for their whole list.

**No fix was tried.** Resetting the time at a step back would turn a step to a slow time into [ZC1](ZC1-slow-mirror-lifts-the-guard.md). Both need a rule that does not rest on the mirror's clock.
