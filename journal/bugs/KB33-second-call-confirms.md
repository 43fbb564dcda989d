# KB33: A peer was counted for a handover that somebody else had shown

**State:** fixed. **Found by:** an audit of the tests. **Test:** `TestAPeerConfirmsOnlyTheHandoversThatLeadToTheCommitteeWhichItNamed`, and `TestThieves`

**How it showed.** `TestThieves` forked at seeds 4, 10 and 14 of 18. We had [changed the simulated network](../one-hearing.md) so that it did not, and left the product alone.

**Cause.** A member calls a peer for its word, and then again for the handovers that lead to the committee which it named. Every handover in those later answers counted as that peer's confirmation, wherever it led.
A thief that answered the second call thus had an honest peer's say. All three seeds were traced, by logging who confirmed the forged handover as it was stored:

| seed | counted as confirming it | had named it, or its signers |
| --- | --- | --- |
| 4 | members 0 and 2 | member 0, the listed thief |
| 10 | members 0, 2 and 3 | member 0 |
| 14 | members 0 and 4 | member 0 |

**Fix.** A member's handovers now come from nobody (`fetch.Hearings.show`). A peer confirms those that lead, by their hashes, to the committee that it named. The simulation's `atOneAddress` is gone.

**Cost.** A peer whose pages break off confirms none of them, until a later hearing has read the rest. What was read is kept.

**What was not done.** A handover that contradicts the held history still counts as the called peer's objection. Binding that too would mean following every rival lineage to its end, which thieves can make as long as they like.
It can end a member but not fool it, and takes answers at f + 1 listed addresses while those name a committee that the member lacks.
