# ZC2: After a mirror's clock was briefly fast, restarted members do not vote

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatDiedTwoBlocksEarlierIsNoGuest`

**How it shows** (two runs of two, and not with a right clock). Four members listed two `restore-from` mirrors, of which one was dead. The other started with its clock two hours fast, and was set right after 3 s.
Two members were then restarted in turn. Both abstained, and the beacon halted with every member up (P24).

**Cause.** The mirror noted by the wall clock since when it had been in touch. After a step back that time lay ahead, so no block counted as followed, and members waited for their whole list.

**Fix and cost.** Those of [ZC1](ZC1-slow-mirror-lifts-the-guard.md): the mirror goes by the members' word. Resetting the time at a step back would have turned a step to a slow time into ZC1.

**Since then,** [guests](../guests.md) have replaced the rule above. A mirror is listed by the seals that it holds, so its clock has no part in that.
