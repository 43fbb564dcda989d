# BK2: A member that could not read its renewed keys stopped for good

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberThatCannotReadAllItsKeysDoesNotStopForGood`

**How it showed.** A running member could not read `keys/renewed` when its renewal came into force. Once its old keys were erased, it said that it had no use for any keys, and
exited with status 0, so systemd would not have started it again. It still had its seat. The fix for [K9](K9-unreadable-renewed-keys.md) covered only the start.

**Cause.** The member went by the keys that it had loaded, and forgot that there might be more.

**Fix.** If its last look at the key folder failed anywhere, it ends with an error that names the path. systemd then tries again, and a start succeeds once the keys can be read.

**Cost.** A member that has really left, and has an unreadable file among its keys, ends with that error too.

**What was run.** The test was seen to fail without the fix. On four real members, the case broke before the fix and its control did not. After the fix, the member exited with status 2,
and served again once the folder was back and it was started.
