# GU1: One misled member beside stale ones outran sound mirrors

**State:** fixed, and never released. **Found by:** a tester. **Test:** `TestAFewPeersGiveNoLeaveBeforeTheMirrorsHaveHadTheirChance`, and `TestEachRuleOfTheGuardIsNeeded` in the model

**How it showed** (one run, with four members). One member was cut off, and stayed up. The other three went back seven blocks, and the mirror of one went back with it.
The mirrors of the other two were sound, and answered 12 s late. All four voted within 2 s, and round 40 got a second value (P1). Nobody lied. At `e9cccf82` the same steps gave one value.

**Cause.** The member whose mirror was restored had a false [leave to vote](../leave-to-vote.md). With the f that were cut off it made f + 1, whose word gave leave at once. So the guard was only as good as the worst list of mirrors.

**Fix.** The word of f + 1 peers counts only once the mirrors have had 20 s. That of q counts at once. The same steps then gave one value (one run).

**Cost.** If fewer than q others vote and its mirrors are dead, a member votes 20 s later. It sends its shares meanwhile.

**What is left** is under [M1](M1-old-disk-fork.md): the same, with the sound mirrors away for longer than 20 s.
