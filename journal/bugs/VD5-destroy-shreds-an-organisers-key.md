# VD5: `keys destroy` shredded an organiser's key in an archived key folder

**State:** fixed. **Found by:** a tester. **Tests:** `TestAnArchiveOfTwoKeyFoldersIsNotTakenForOne`

**How it showed.** An archive with `keys/organiser.key`, or with a TLS key there, was erased.

**Cause.** [UD8](UD8-destroy-shreds-other-keys.md) looked for secrets by their content, and knew only nodes' and operators' keys.

**Fix.** An archive is refused if it has any file but those that a member writes in its key folder.

**Cost.** One with an operator's notes must be sorted out by hand too.
