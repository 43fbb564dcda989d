# F2: One failed read dropped a request for good

**State:** fixed. **Found by:** a tester. **Test:** `TestARequestIsReadAgainAfterAnError`, `TestAFileThatCannotBeReadIsHeldBackUntilItCan`

**How it showed.** After a reboot, one read of a planned renewal failed. It vanished from `status`, and its term passed without it.

**Cause.** The member remembered each file by its size and time, whether or not it had been able to read it.

**Fix.** Only what was read is remembered. A file or folder that cannot be read is tried every second, logged once, and listed as `held back`.

**Cost.** A file that is no request is read every second until it is removed.

**Runs.** Both tests fail when the failure is remembered and left unlisted again. In the tester's script, the renewal is now held back while reads fail, and then carried.

A second tester put an empty file, a folder and a looping link among the requests: each was logged once and listed until it was removed, and a renewal beside them was carried.
