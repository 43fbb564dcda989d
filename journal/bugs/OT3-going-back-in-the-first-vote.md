# OT3: Going back during the first vote after an upgrade stopped agreement

**State:** fixed. **Found by:** a tester. **Test:** `TestAChainOfAReleaseWithoutSwitchesVotesOnNone`

**How it showed.** All members were killed in the first vote after a16f3d4 was replaced, and went back to it. It agreed on no block.

**Cause.** The new release at once put the founding switch in a value. The records were locked on that value, which the old release cannot read.

**Fix.** A member that starts with blocks assents to no founding switch while neither it nor any peer knows of a switch. It sends the founding protocol all the same. A release with a later protocol will assent.

**Cost.** Such a chain runs protocol 2 with no decision, so 39 colluders and one honest member with `max-protocol = 1` can lower it to 1. A colluder that claims a switch opens the window again, and going forward ends that halt.

**What lost.** A record that a16f3d4 refuses would have been refused by bd7d54a too.
