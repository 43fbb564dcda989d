# CO1: A beacon that had shrunk learned no address, and erased no key

**State:** fixed. **Found by:** two testers. **Test:** `TestACommitteeThatHasShrunkNeedsFewerWitnessesOnceThatIsWitnessed`, `TestAJuryIsConvincedByAQuorumAndNeverByColluders`

It was found twice, as CO1 and OT8. The kept keys were known as KB27.

**How it showed.** On real processes, seven members became five, and two then moved. The second move was never learned, while `status` called everybody `ok`. One dead member and one restart then halted the beacon.
With seven that became four, the first move was not learned, and old keys were never erased (P96, P16, P24, P63).

**Cause.** Adopting an address, erasing keys and ending as fooled each needed more machines than the f of the largest committee that there had ever been, or of the list with its leavers. That never fell again.

**Fix.** Those three steps now share one rule, a *jury* (`internal/member/jury.go`). A jury rests on a committee that is known to be true, and is as strict as that of a chain which that committee had founded.
The genesis is one such committee. The other is the newest that a jury has already witnessed, which `keys/witnessed` holds. A member now asks for witnesses as soon as a handover would lower its count, while the leavers still run.

| option | verdict |
| --- | --- |
| Use the newest committee's f | It may be forged. Since [DR1](DR1-unsigned-handover-erases-keys.md) that takes a signed motion, but one that lapsed would do. |
| Lower f once the handover is witnessed, and count the whole list | Two listed leavers would then outvote a committee of four. So a name whose seat had gone has no say in the later jury. |
| Use only the later jury | While seats are being replaced, a stale list needs the leavers that still run ([KK1](KK1-stale-list-keeps-keys.md)). |
| **Either jury will do** | It was chosen. Nothing waits that did not wait before. |

**What failed first.** We let either jury end a member as fooled too. `TestAShortListOfPeersDoesNotLowerHowManyMayCollude` then failed: once seven had become six, two thieves ended a sound member by contesting that very handover.
So ending still takes the jury of the genesis, and a fooled member of a beacon that has shrunk to a third is not ended by its peers.

**Cost.** A few more hearings after a motion that removes members. A member that cannot find the larger count asks once a minute until it does, or until its operator writes the committee's hash into `keys/witnessed`.

**What is left.** A member that loses its keys' disk is back at the jury of the genesis. Confirming a block or a handover has its own count, and [CO3](CO3-moved-and-dead-halt.md) is in that.
