# OT13: A killed backup left a hidden copy of the keys

**State:** fixed. **Found by:** a tester. **Test:** `TestCommandsThatAreCutShortHideNoKeysAndCanBeRepeated`, `TestHiddenCopiesGoWithTheBackups`

**How it showed.** `keys backup` was killed between writing its file and naming it. The retired keys stayed in `.tmp-*` after `keys destroy` had succeeded.

**Cause.** Whole files were made under a temporary name. `keys restore` did the same with `secret.key.tmp`, which the member never erased.

**Fix.** Secrets are written to a file with no name, which is linked once it is whole (`durable.CreateSecret`). Where the file system has no such files, they are written under their own name. `keys destroy` and the member also erase what an earlier release has left.

**Cost.** On such a file system, a kill can leave a short backup, which `keys check` calls damaged.

**Left as it is.** A killed `renew` can leave `keys/.new-*`. Those keys are in no draft, so they are a copy of nothing.
