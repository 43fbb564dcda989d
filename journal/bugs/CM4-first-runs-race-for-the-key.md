# CM4: First runs of draw commit raced to make the key

**State:** fixed. **Found by:** a tester. **Test:** `TestFirstRunsInParallelShareOneKey`

**How it showed.** Of several first runs in one folder, some failed with "file exists". No key was overwritten.

**Cause.** Each found no key and made one, and only one could give its key the name.

**Fix.** A run makes a key if there is none, and then reads whichever has the name. That costs nothing.
On a file system with no hard links, a run can still find the key half written, and then fails ([W9](W9-empty-key-or-plan.md)).

**What was run.** The test fails without the fix, and passes with it.

A second tester started 12 real first runs at once, and all 12 plans had the one key that was made.
