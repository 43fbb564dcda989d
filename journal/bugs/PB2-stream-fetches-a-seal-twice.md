# PB2: A stream fetched a seal twice, and so made a round late on a slow link

**State:** fixed. **Found by:** a run of the tests. **Test:** `TestAStreamAsksItsServerForEachSealOnce`, `TestWaitOnASlowLink`

**How it showed.** Once streams showed their mirrors' seals ([Q6](Q6-retired-keys-forge-their-past.md)), `TestWaitOnASlowLink` failed in 7 runs of 141. At a round trip of 1.6 s, a round came 7.15 s after the one before. It had passed 184 of 184 before.

**Cause.** Both streams fetched the next seals at the same time, and the client held only the first copy of each. The other stream's mirror did not count as having shown it, and was asked again before that stream asked for rounds.

**Fix.** A seal that a stream has fetched and verified counts as its mirror's part in the comparison, whether or not it is the copy that is held.

**Cost.** None is known.

**What was run.** The new test fails 10 times in 10 without the fix. With it, the case of 1.6 s passed 239 of 239 runs.
By our reading, the TypeScript client can also fetch a seal twice in this way. That was not changed, and no delay from it was shown.

A second tester read the change and ran its new test, and found no fault.

A further tester had `tallyglass watch` follow two real mirrors through renewals, with each request held for 1.6 s. It missed no round, but some of its requests timed out, and 5 of its 21 for seals were repeats. The gaps between rounds were not measured.
