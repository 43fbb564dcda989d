# K9: A folder of renewed keys that could not be read was taken for an empty one

**State:** fixed. **Found by:** a tester. **Test:** `TestAFolderOfKeysThatCannotBeReadIsNotTakenForAnEmptyOne`

**How it showed.** The tester suspected it, and the test then showed it. With `keys/renewed` unreadable, a member started on its first keys alone, and the tools went by those.
By reading, a member whose first keys were erased was told that it held no keys, and might have left for good.

**Cause.** `keyfolder.SeedFolders` dropped every error.

**Fix.** Only a path that does not exist counts as absent. On any other error a member refuses to start and names the path, as it does for a key file that it cannot read.
A running member logs it and goes on, and the tools fail with it.

**Cost.** A member whose first keys are still in use does not start until the folder can be read.

**What was run.** The test was seen to fail without the fix.
A second tester played the case on a real, running member, and found [BK2](BK2-unreadable-keys-end-member.md).

A link that leads nowhere was still taken for an absent folder ([X5](X5-link-to-absent-keys.md)).
