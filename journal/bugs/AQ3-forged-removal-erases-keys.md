# AQ3: A forged removal made a member erase its keys

**State:** fixed. **Found by:** a tester. **Test:** `TestAColluderThatNeverFinishesItsAnswerKeepsNoMemberFooled`, `TestAForgedRemovalErasesNoKeys`

**How it showed.** On real processes. A member started on an empty disk while its honest peers were paused for about two seconds. A thief of a retired quorum's keys gave it a history in which it had been removed.
When one colluder left its call unanswered, the member erased the keys of its true seat, in two runs of two. When that one answered, it ended in time, and kept them.

**Cause.** A member acts on a lineage that it has not yet confirmed ([J9](J9-empty-mirror-first-lineage.md)). And it counted its peers' answers only when every call had ended.
A thief that gives one more forged handover with each call could have put that off for ever.

**Fix** (`member.Services.confirmLineage`). Each peer is called by itself, and the member ends with the answer that makes f + 1 contradictions. That costs nothing.

That still left the keys to be erased if the honest peers were silent for a few seconds. So a member that takes a handover while its lineage is in doubt now writes the mark `keep-keys`,
and erases nothing until all but f of its list of peers agree (`member.Services.mayErase`). A member whose blocks never ran out has no such doubt.
That mark caused [KK1](KK1-stale-list-keeps-keys.md) and [KK2](KK2-crash-before-the-mark.md), whose fix has replaced it.

**Cost.** A true leaver whose blocks had run out keeps its retired keys while more than f of its list are dead. It logs an error once a minute, and the runbook gives its operator two ways out. `status` shows it too ([LD5](LD5-status-hides-kept-keys.md)).
One set of kept keys forges nothing, and can be erased later, whereas erased keys are gone.

**Run.** With the first fix, the tester's member kept its keys in both runs beside the silent colluder. Each test fails without its fix. The second fix was not played on real processes.
