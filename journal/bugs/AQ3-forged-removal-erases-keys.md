# AQ3: A forged removal made a member erase its keys

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAColluderThatNeverFinishesItsAnswerKeepsNoMemberFooled`, and, expected to fail, `TestAForgedRemovalErasesNoKeys`

**How it showed.** On real processes. A member started on an empty disk while its honest peers were paused for about two seconds. A thief of a retired quorum's keys gave it a history in which it had been removed.
When one colluder left its call unanswered, the member erased the keys of its true seat, in two runs of two. When that one answered, it ended in time, and kept them.

**Cause.** A member acts on a lineage that it has not yet confirmed ([J9](J9-empty-mirror-first-lineage.md)). And it counted its peers' answers only when every call had ended.
A thief that gives one more forged handover with each call could have put that off for ever.

**Fix** (`member.Services.confirmLineage`). Each peer is called by itself, and the member ends with the answer that makes f + 1 contradictions. That costs nothing.

**What is left.** If fewer than f + 1 honest peers answer before the member has fetched the forged rounds, which can take just two seconds, it still erases its keys. Its operator must restore them or renew.
Erasing could wait for the confirmation. That was not tried, because a member whose list holds more than f dead addresses is never confirmed, and would keep retired keys for good.

**Run.** With the fix, the tester's member kept its keys in both runs beside the silent colluder. The first test fails without it.
