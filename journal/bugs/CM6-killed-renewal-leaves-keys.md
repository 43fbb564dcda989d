# CM6: Keys that a killed renewal had left stopped the lines of the runbook

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupHoldsTheKeysOrFails`

**How it showed.** A tester read it, and a test confirmed it. With a `keys/.new-*/secret.key`, the last step of the yearly renewal and the leaver's lines failed, and a backup passed with no other key in it.

**Cause.** `renew` makes keys under that name and then moves them into place. The member never looks there, but the lines counted every `secret.key`.

**Fix.** All three pass over such folders. The draft is written only after the move, so those keys can never get a seat. That costs nothing.

**What was run.** The test runs the lines as they are written, beside such a folder. It fails without the fix, and passes with it. No real `renew` was killed.

A second tester killed a real `renew` once it had written its keys, and the search in these lines passed over them, and the next renewal came into force.
