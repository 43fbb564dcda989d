# DR1: A member erased its keys for a handover that no operator had signed

**State:** fixed. **Found by:** a review. **Test:** `TestKeysAreErasedOnlyForAChangeThatOperatorsSigned`

**How it showed.** Three listed machines showed a member of seven a certified motion that removed it, with no approval at all. The member took it, and would have erased its true keys (P19).

**Cause.** Servers checked a fetched handover as clients do, by its certificate alone, though they hold its changes in full. [KL2](KL2-one-address-two-witnesses.md) had argued that thieves "choose all keys and names" of later committees.
They could only because of this. KL2's test hid that, since it built its forgery with the operators' keys.

**Fix.** `spec.Committee.CheckOrdered` checks a motion's approvals and each renewal's signature. `fetch.Hearings.add` calls it for every handover that a member, mirror, relay or `restore` fetches.
It must be every one, or thieves would first swap the operator keys by an unsigned renewal. The test has six forgeries, that one among them, and all six had the keys erased without the fix.

| option | verdict |
| --- | --- |
| `spec.Committee.Next`, as the review's trial had it | It applies every rule, so a later and stricter rule would refuse true history. It also checks the new keys' proofs, with pairings. |
| Check only before erasing | The member would still store and serve the forged lineage. |
| **Check the signatures alone, as a handover is fetched** | It was chosen. That was too little, as [XS1](XS1-replayed-renewal.md) showed within the hour. |

**Cost.** One Ed25519 check for a renewal, and one for each approval of a motion. Readers of brief handovers gain nothing, since they have no changes to check.
A handover that an earlier release has stored is not checked again at a start. `audit` checks those.
