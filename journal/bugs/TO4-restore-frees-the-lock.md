# TO4: Unpacking a backup over a running office freed its lock

**State:** fixed. **Found by:** a tester. **Test:** `TestARestoreGivesAFolderNoSecondSeller`, `TestARemovedWaitingFolderLosesNothing`; `js/test/folder.test.js`

**How it showed.** `tar -x` made the file `lock` anew. A second office opened, and registered the open batch while the first went on selling into it. Three of six tickets were withheld.
Also, once `waiting` had been removed under an office, its tickets had results from memory, and none after a restart.

**Cause.** The lock was on a file that every backup holds. And a file could be written again only if its folder was still there.

**Fix.** In both languages an office also locks the folder itself. Before each write of new draws it checks that its path still leads to that folder, and refuses the sale if not. Writing a file again also makes its folder.

**Cost.** One `stat` for each write. An office of an earlier release sees only the lock on the file, and so may one on another machine.
