# UP4: A newcomer with a dead mirror abstained for 20 s at its handover

**State:** fixed. **Found by:** a tester. **Test:** `TestANewcomerWaitsForADeadMirrorBeforeItsFirstHeight`, `TestANewcomerKnowsThatItIsAwaitedBeforeItHasASeat`

**How it showed.** A fifth member joined four, while one member and one of its three mirrors were dead. Agreement stood still for 20 s. With a lookahead of 16 s, rounds were 11 s apart (P20, P61).

**Cause.** The 20 s that a member gives its other `restore-from` mirrors begin when it hears its peers, since its network may be down until then. Only a member with a seat polled them.

**Fix.** They also begin when a member tells a newcomer that a motion waits for it, which is at least a block before its first height. We did not begin them with the process, since a mirror on the same machine answers while the network is still down.

**Cost.** None. A newcomer that starts less than 20 s before its handover still waits the rest, like any member that has just started.
