# D1: status allowed wiping the only holder of some history

**State:** fixed. **Found by:** a tester. **Test:** `TestARecordThatIsLostEverywhereIsNamedAndBlocksNoUpgrade`

**How it showed.** Three members had lost their data, and the fourth had a slow disk. `status --min-margin 1` succeeded there. It was wiped, and up to 170 published rounds were gone from every member.

**Cause.** A member left the records that it called lost out of its count of missing rounds. But "lost" is a guess, and a slow or restarted holder looks like one that denies.

**Fix.** Every hole counts. The line `lost` stays as advice, and no exit status rests on it. A restart needs no holder, so an upgrade uses the new `--ignore-past`, which checks only the margin (`status.Report.CanStop`).

**Cost.** After a true loss every member stays `fetching the past`, `TallyglassFetchingStalled` fires, and `--min-margin` allows no wipe. Scripts for upgrades must add the flag.
The test had demanded the unsafe answer, and now demands that a member may be stopped and may not be wiped.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's stories `wipe` and `restored` passed once, as did the control.
A second tester saw the test fail without the fix, and had it also demand that the member which names the loss still counts it.
