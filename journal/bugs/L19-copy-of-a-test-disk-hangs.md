# L19: A test of the Pebble experiment hung by chance

**State:** fixed. **Found by:** CI. **Test:** `TestTheTestsDiskCanBeCopiedWhileALogIsReused`

**How it showed.** `TestAPowerCutWhileFilesAreJoined` hung once, until its ten minutes were over. It is a test of an experiment, which is no part of the product.

**Cause.** The tests play a power cut by copying Pebble's disk in memory, under its write lock. That disk takes its read lock twice when it reuses a log. A copy that came between the two waited for the first, and the second for the copy.

**Fix** (`crashable` in `experiments/layouts/pebblestore`). A copy now waits until such a call has ended, which is when the lock would have admitted it anyway. No test's cuts, seeds or checks changed.

**Cost.** None.

**What was run.** The new test hangs on Pebble's own disk, and passes with the fix.

An independent review found the tests as strict as before. Pebble's `Link` takes its lock twice too, but these tests never call it.
