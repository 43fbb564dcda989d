# X5: A link that led nowhere was taken for absent keys, and a member stopped for good

**State:** fixed. **Found by:** a tester. **Test:** `TestALinkThatLeadsNowhereIsNotTakenForAbsentKeys`, `TestAMemberThatCannotReadAllItsKeysDoesNotStopForGood`

**How it showed.** `keys/renewed` was a link to another disk, which was missing when the member started after its renewal. The member erased its old keys, said that its keys were replaced, and exited with status 0.
So systemd would not have started it again, though it still had its seat.

**Cause.** Since [K9](K9-unreadable-renewed-keys.md), only a path that does not exist counts as absent. But a link that leads nowhere gives the same error.

**Fix.** Such a link now counts as a folder that cannot be read, whether it stands for `renewed`, a folder in it, or a `secret.key`. The error names it.

A review found the same with a mount point that exists and is empty. So a member whose keys were replaced does not stop for good while `renewed`, or a folder in it, is empty. It ends with an error, and systemd starts it again.

**Cost.** A member does not start until such a link is mended or removed. A replaced member with a folder that is truly empty ends with status 2 and that folder's name, in place of status 0.

**What was run.** Both tests were seen to fail without their fixes. On real processes the member exited with status 0 before the fix, with status 2 and the link's name after it, and not at all while the link was sound, once each. With an empty mount point it exited with status 2, once.

A second tester read it for another way to status 0 with keys out of reach, and found none.
