# KL1: With a short list of peers, f colluders had true keys erased

**State:** fixed. **Found by:** a tester. **Test:** `TestAShortListOfPeersDoesNotLetColludersConfirmARemoval`

**How it showed.** On real processes, a member of seven started on an old folder. It listed itself, two thieves of a retired quorum's keys, and one honest member, which was out of reach.
The thieves showed a fork that replaced its keys. It never doubted that fork, erased the keys of its true seat, and ended (P19). With one more absent member on the list, it kept them.

**Cause.** The witnesses of [KK1](KK1-stale-list-keeps-keys.md) are asked for only while the lineage is in doubt. There was no doubt once all but a third of the list had agreed, and the thieves and the member itself were that many.
At 120 members, that left lists of up to 58 names open to 39 thieves (calculated).

**Fix** (`member.Services.canDoWithout`). A member does without the word of some listed peers only if those who agree would also suffice as witnesses. That holds for the hearing and for the comparison. A whole list of a committee that has never shrunk is not affected.

**Cost.** If the list is short, or the committee has shrunk so far that its quorum is less than f + 2 of the largest one, a doubt lasts until more of the list answer. Old keys wait meanwhile, until the operator brings the list up to date.

**What is left.** A list that names no honest peer at all cannot show a forgery. Nor can one that names more than f hostile machines ([KL2](KL2-one-address-two-witnesses.md)).

**What was run.** The test fails without the fix. On real processes, the same member kept its keys with the fix, in one run.

A second tester broke this fix on real processes, with the same list of four: the doubt ended and the true keys were erased once the one honest peer answered, whether it proved the conflict or was only behind.
With that peer away the keys were kept, and with two honest peers that proved the conflict the member ended and kept them.
