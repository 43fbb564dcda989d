# TG1: After a motion, locks went by the first lookahead

**State:** fixed. **Found by:** a tester. **Tests:** `TestALockGoesByTheLookaheadOfAMotion` and `js/test/lock.test.js`

**How it showed.** After a motion raised the lookahead from 12.5 s to 25 s, the command, a relay and TypeScript refused to lock to a round 21 s ahead if it was not sealed yet.

**The cause.** Locks read the chain's lookahead, but never had the client fetch the changes that set it.

**The fix.** They ask the client for the lookahead when a seal is missing. So does `lock --in` before it chooses a round.

**The cost.** One more read of the lineage after each handover.
