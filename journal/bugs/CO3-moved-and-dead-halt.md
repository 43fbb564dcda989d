# CO3: With f members moved, f dead ones halt a committee of 3f + 1

**State:** open. **Found by:** a tester. **Test:** `TestAQuorumConfirmsThoughAThirdHaveMoved`

**How it shows.** Of ten real members, three moved, and three others were later killed. The beacon halted with a quorum up and linked, in 3 runs of 3 (P20, P24, P61).
It applies to 4, 7, 10 or 100 members, and not to 120. The case with a restart was known as KB17. New addresses in `peers.json` end the halt.

**Cause.** A hearing leaves f learned addresses out, since thieves of f keys may have moved those seats. The rest of a quorum is only 2f here, so it counts for f, and f + 1 are needed. A mover's link is new too, so an agreed block needs that hearing.

**No count can mend it.** The member hears f listed and f learned addresses. So does a sleeper that f hostile machines and f stolen seats tell a lie, which is the first case of `TestSeatsThatThievesHaveMovedDoNotAddUp`.

**The attempt that failed.** A block needs no hearing if f + 1 have signed it over old links. So we had a member make its new links old by a hearing in good times, whenever f deaths would leave it too few for one later.

| trial, once each | result |
| --- | --- |
| ten real members: three move, and three others die | The beacon went on for the six blocks that we watched. |
| the same, and then one renews, as in the tester's script | **It halted.** New keys make new links, and no hearing was left to make those old. |
| seven on a fake clock: thieves move two seats, and later sign a block with one hostile machine and a retired quorum's keys | **The member took that block.** Without the change it refused. |

The change would hand thieves old links, which they now get only if a hearing happens to follow their move. That risks a second value, so we took it out.

| other option | verdict |
| --- | --- |
| Leave out f − 1 | It was [tried before](../attacking-pieces-and-sorters.md), and let the thieves of two committees add up. |
| Count a moved peer in full over an old link, or while the clock says that no key has leaked | By reading, either does the same to a frozen member. |
| Let the operator key sign a move, which would then count as listed | It is left to try, and needs a new message and a new step for operators. |

**A later trial, not shipped.** Trusting the clock passed the test, but a frozen member then took a forged handover.
