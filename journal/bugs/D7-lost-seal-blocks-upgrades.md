# D7: One seal that nobody had blocked every upgrade

**State:** fixed. **Found by:** a tester. **Test:** `TestARecordThatIsLostEverywhereIsNamedAndBlocksNoUpgrade`

**How it showed.** One old seal was damaged at every member, and two were rebuilt. `status --min-margin 1` failed from then on.

**Cause.** The other records of that block cannot be checked without the seal, so they were never asked for, and never called lost.

**Fix.** An upgrade no longer depends on who holds the past, or on what is called lost: see [D1](D1-wipe-of-last-copy.md), which has the cost too. The test loses shares and not a seal, since `--ignore-past` reads no count of any kind.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `lost-seal` passed once, as did the control.
A second tester read the change, and found no way to break it.
