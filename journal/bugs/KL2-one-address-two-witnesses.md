# KL2: One address under two names counts as two witnesses

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMemberThatIsListedTwiceIsNoWitnessForItself`, `TestAColluderThatIsListedTwiceHasOneSay`, `TestACallShowsWhichNamesLeadToOneMachine`, `TestASignedRemovalErasesKeysOnlyIfMoreListedMachinesShowItThanCanCollude`, `TestOnlyThoseWhomALineageSeatsAreWitnessesForIt`, and `TestKeysOutlastARemovalThatWasSignedButNeverCarriedOut`, which is expected to fail

**We called the rest impossible, and that was wrong.** [DR1](DR1-unsigned-handover-erases-keys.md) has the fix: servers now check the operators' signatures, so node keys alone can retire nobody's keys.

**Only names that the lineage seats are witnesses for it** (`member.strangersTo`). Since DR1, thieves cannot choose those names. Before, any listed name counted, so f colluders of the retired committee needed only one who had joined later.
A true leaver loses only the word of a newcomer that has no seat yet. Two tests had let a name without a seat be a true leaver's third witness, and now give it one with a seat.

**What is left** needs a removal or renewal that the operators did sign and that the true chain never carried out, or a retired quorum's *operator* keys. It also needs that quorum's node keys, and the listed addresses of f + 1 of the fork's own members.

**No rule can refuse that, and still let a true leaver erase.** Take a member that slept through the handover. In one world its removal was carried out, and some honest peers show that. In the other, thieves at those peers' addresses show a fork, with those peers' keys.
The rest of the list is silent in both. The member holds the same disk and gets the same bytes, so it does the same. P63 says that it must erase in the first, and P19 that it must not in the second.
The expected failure and the last case of `TestKeysAreErasedOnlyForAChangeThatOperatorsSigned` are those two worlds. The operator key is never erased, so a renewal gives the seat new keys.

| better proof | verdict |
| --- | --- |
| More witnesses | It only raises the number of addresses. With 2f + 1, true leavers kept their keys ([KK1](KK1-stale-list-keeps-keys.md)). |
| The witnesses' signatures, or the new committee's blocks | A removal changes no other keys, so the thieves hold those. |
| The approval of the member's own operator | A renewal always has it, and a lapsed motion may. An expelled member would never erase. |
| The member's own vote for the handover, or else its operator's word | It closes the case, but a leaver that was down would keep its keys, against P63. |
| A signing record from above the handover's height forbids it | Thieves choose a height above the sleeper's last vote. |
| One peer that proves another handover forbids it | Thieves that cut the member off still win. And one colluder with a retired quorum's keys could stop every later erasure. |
| A copy of the erased keys, locked to the operator key | It was built, and the keys outlasted the forgery in a unit test. But that file and the operator key would give the old keys, which weakens P63. |

The counting of machines has moved to [one hearing](../one-hearing.md). What follows is the earlier history.

**How it showed.** On real processes, a member of seven started on an old folder while its honest peers were out of reach, and two thieves of a retired quorum's keys showed it a fork that replaced its keys.
Its list had an eighth name with the member's own address, as when it has taken over a leaver's server. It noted the handover as witnessed, erased the keys of its true seat, and ended (P19).
Without that name it kept them. With the eighth name at a thief's address, it also noted the handover as witnessed.

**Cause.** `member.Services.hearWitnesses` counted names, and nothing noted who had answered a call. The f + 2 witnesses of [KK1](KK1-stale-list-keeps-keys.md) allow for the member itself only once.
Three more counts went by names: of those who agree in a hearing or a comparison, of those who contradict the member, and of those whose seals deny a handover ([AQ5](AQ5-replaced-handover-fools.md)).

**Fix** (`internal/member/machines.go`). Each call notes the address and port that it reached, so two host names for one address are one machine. A member knows its own listener by the certificate, at any address.
All four counts go by machines. No list is refused, so a member still starts with one that names a leaver.

**Cost.** A second name for a machine counts like a name that is dead. Members behind one address and port, which could not be told apart anyway, have one say. A call now sends the TLS server name `call`, which older releases also answer.

**What is left, and why no fix is possible.** Keys are still erased if f + 1 other listed machines show a forged removal, and no more than f honest ones contradict it first.
That takes more than the f colluders: a leaver's address in hostile hands, a second address of a colluder under a leaver's name, or a second server that has been fooled.

Let f be 2, and let A, B and C show the removal, while the rest of the list is silent. In one world they are honest, and the rest have left. The member must erase its keys there (P63), and `handover-wipe` plays that case.
In the other they show a forgery. Signed answers would not tell the two apart. The thieves have a quorum's keys of the last committee that the member can trust, and choose all keys and names of the later ones.
A higher count was tried for KK1, and kept true leavers from erasing their keys. Only the operator knows which names have left, so take them off the list.

**What was run.** The first three tests fail without the fix. The third makes real calls over TCP.
Two older tests gave several peers one listener, and now give each its own (`TestAFooledMemberEndsAndStaysDownUntilBothCopiesAreEmptied`, `TestAMemberThatWasCutOffEndsOnceHonestPeersContradictIt`).
A first version took all the lab's pipes for one machine, and `handover-wipe` failed on an erasure. Only TCP addresses are compared now.
In the next run all 8 sets of old keys were erased in time, but the scenario failed on late rounds, from the minutes in which it shared two full cores with another cluster.

A second tester played the first case again on real processes. A second name at the member's own address, or at a thief's, erased nothing, where the old program erased the keys in the first of those cases. A third machine still had them
erased. That tester found the two changed tests as strict as before. On cores with room, `handover-wipe`, `handover-amnesia` and `renew-all` then passed.
