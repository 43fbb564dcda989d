# TC1: A restore, and an emptied member, stored a forged history beside a prompt honest mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestARestoreFailsIfEvenASlowServerProvesAnotherLineage`, `TestAnEmptyMemberHearsEveryPeersLineageBeforeItTakesOne`

**How it showed.** On real processes, with one mirror that had a retired quorum's keys, and an honest one 50 ms away. `restore` exited with 0, and the member then served forged rounds.
So did a member on an empty disk with both in `restore-from`.

**Cause.** Both stored the first answer. Only mirrors had the defence of [J9](J9-empty-mirror-first-lineage.md).

**Fix and cost.** Both now have it, and J9 describes it, with what remains when every honest source is slow. A conflict ends `restore` with exit status 1.
A first attempt did so for a member only if its blocks had run out over ten minutes before. The tester's script, on a younger chain, still fooled that one, so the condition was dropped.

**Run.** With the fix, the script's member served the true round both ways, in one run each.
