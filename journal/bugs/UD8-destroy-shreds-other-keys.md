# UD8: `keys destroy` shredded an archive that also held an operator's key

**State:** fixed. **Found by:** a tester. **Tests:** `TestAnArchiveOfTwoKeyFoldersIsNotTakenForOne`, `TestAPackedKeyAmongAMembersFilesIsNotDestroyed`

**How it showed.** An archive had the operator's key, or another chain's backup, beside the node keys. All of it was erased.

**Cause.** Only a file called `secret.key` counted as something that may be needed.

**Fix.** An archive is refused if it has any file outside a key folder, or any other secret key inside one.

**Cost.** Such an archive must be sorted out by hand. [VD5](VD5-destroy-shreds-an-organisers-key.md) widens the rule.

**The second fix.** A compressed or encrypted key still went unnoticed in `pending/` or `requests/`, or under a name that only began as a member's does. No search finds such a key, so each file must now show that it is the member's:
a request by parsing, the work on a height by its checksum, and any other by its exact name. An archive with a damaged one of the first two is refused too.
