# KB8: A repeated export succeeded over a damaged tile

**State:** fixed. **Found by:** a review. **Test:** `TestAnExportSucceedsOnlyIfTheFolderIsThenSound`

**How it showed.** `export` exited with 0 on a folder that `verify` refused.

**Cause.** It went by the names of the files that it found.

**Fix.** It ends with the checks of `verify`, against the servers' lineage, and names the file to move away. It does not replace that by itself, since the folder may be right and the servers wrong.

**Cost.** A run on a folder that already has tiles takes as long as a `verify` more.
