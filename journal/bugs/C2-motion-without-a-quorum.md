# C2: One member could carry a motion that submit had refused, and end the chain

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMotionWaitsWhileItWouldLeaveNoQuorum`, `TestNoHonestMemberVouchesForAMotionThatWouldLeaveNoQuorum`, `TestThoseWhomAMotionRemovesCannotKeepItOutByPlayingDead`, `TestAMotionThatBecomesUnsafeDuringAHeightDoesNotStopIt`, `TestAMotionThatRemovesNobodyNeverWaits`, `TestAMotionWaitsForANewcomerThatItsQuorumNeeds`

**How it showed.** Five of seven operators signed a removal, and two machines were then lost with their keys. `submit` refused the motion. The member that
was to go forced it in, and the new committee never had a quorum, so not even a renewal could be agreed.

**Cause.** Only the command looked at who was up. Members checked signatures and rules.

**Fix.** A member neither puts a removal in its block nor vouches for a block that holds one, while the members in its reach that stay, and the newcomers, are fewer than a
quorum of the next committee (`agree.WouldHalt`). The block stays valid, and the question is asked anew at each roll, so no rule of safety has changed. The last f + 1 makers of a height propose no removal.
Otherwise one that became unsafe during a height could be in every honest block. A first form of the fix had that flaw, and also kept its refusal for the whole height ([K2](K2-refused-block-stops-height.md)), and it
let a waiting motion keep others out ([O2](O2-waiting-motion-blocks-all.md)).

**What is still open.** A newcomer has no link before it has a seat, so it is taken to work. A motion that adds members can therefore be forced in while f are down and a newcomer that the new quorum needs
is not running. The beacon then halts until that newcomer or one of the f starts, and for good only if all of those have lost their keys. The last test above shows this, and is expected to fail.

The cure is to have a quorum of the next committee's node keys sign for the motion at that height. It was weighed and not built. It needs a new message from newcomers that have no links, and a new form of block.
For members that stay it would show no more than a link does, which also takes their node keys. And no design helps against colluders that stay, sign and then stop, or against members that are lost just after the block: the next committee then has more than its f faults.
Counting no newcomer at all would let f members veto any large addition, and would end the joining of a member while f are down, which the handover tests demand.

**Cost.** A removal waits while too few of those that stay are up, even with `--force`. So colluders that stay can keep out a removal which needs them for its quorum. No format has changed.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `refused-motion` passed once, as did the control. `TestHandovers` passed with seeds 1 to 200. It was not played at 120 members.
A second tester read it as colluders would, and found no fork, but a way to slow every height ([AO4](AO4-removal-puts-heights-off.md)).
