# UK1: A short list that was heard out confirmed a forged removal

**State:** fixed. **Found by:** a review, and a tester. **Test:** `TestAListThatIsHeardOutDoesNotLetColludersConfirmARemoval`

**How it showed.** In a test, a member of seven listed itself, two thieves who had fooled it, and one honest peer. That one missed the hearing, and then proved another lineage. The member dropped its doubt, and would have erased its true keys (P19).

**Cause.** One contradiction is too little to end a member with a list of four. And a comparison dropped the doubt once everybody had answered, however few had agreed. The fix of [KL1](KL1-short-list-confirms-a-removal.md) had missed that case.

**Fix** (`member.Services.confirmLineage`). Those who agree must then also be f + 1 besides the member.

**Cost.** With a list so short, one thief can keep a true leaver from erasing its keys, until the operator completes the list. The fooled member keeps its keys, but does not end.

**What was run.** The test fails without the fix.

A tester showed this on real processes. Played again, that case kept the keys, also over a restart. A second tester found the hole [UJ1](UJ1-member-counts-itself-twice.md).
