# H8: A receipt for a pipe hung, and an empty committee turned the guard off

**State:** fixed. **Found by:** a tester. **Test:** `TestAReceiptIsNotLookedForInAPipe`, `TestAnEmptyCommitteeIsRefused`

**How it showed.** `draw run --out /dev/stdout` into a pipe never ended. `--committee ""`, as from an unset variable, was accepted with no word.

**Cause.** The command read its own pipe to see whether that held a receipt. An empty flag was taken for one that was not given.

**Fix.** `--out` must be a regular file or a new one. A `--committee` that is given must be a hash.

**Cost.** A script that passes an empty `--committee` on its first run must leave the flag out.

**Runs.** Both tests fail without the fix. The tester had no script.

A second tester gave `get` an empty and a blank `--committee`, and both were refused.
