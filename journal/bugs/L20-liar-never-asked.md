# L20: A test failed when its liar was never asked

**State:** fixed. **Found by:** CI. **Test:** `TestALiarThatIsAskedFirstChangesNothing`

**How it showed.** Under the race detector, the case "the newest seal" once waited in vain for its lie to be refused. It passed 960 further runs.

**Cause.** It was in the test. A copier asks for the newest block and the newest seal at the same time, and that block holds the true seal. If the block is stored first, the copier rightly never asks for the seal, and no lie is told.

**Fix.** In that case the liar holds its block back until its seal has been refused. The test's checks and limits are unchanged.

**Cost.** None.

**What was run.** With the liar's answers about openings delayed by half a second, which lets the block come first, the old test hangs and the new one passes.
