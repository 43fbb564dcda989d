# M2: One resume gave a round two values, though the command said that it took more

**State:** fixed. **Found by:** a tester. **Test:** `TestOldAndResumedRecordsDoNotBringALostOneBack`, `TestAResumeCountsAtLaterHeightsUntilTheRecordIsProved`, `TestAResumeAtAnOldHeightCountsAsOneOldDisk`

**How it showed.** At 12 members, three had empty disks on the late side of a split. The status asked for one resume, at a height that the colluders knew to be certified.
The command said that a fork takes six members, and three colluders then forked the next height.

**The cause** is that of [M1](M1-old-disk-fork.md). A record that is resumed at an old height is an old record. It denied the next height, and so let the other empty members vote there again.

**The fix.** A resumed record is unproved, like any other at a start, so polls leave its answer out. A fork now does take the 2q − n members that the command names.
The command and the status say that old disks count towards that figure. A member also counts as resumed at later heights, until its record is proved.

**What it cost.** Nothing beyond M1.

**What was run.** The tester's case was played at 12 members with colluders that lie. It forked in 2 of 2 runs before the fix, and was safe in 2 of 2 after it.
The model had a test that one resume at an old height can fork six members. That is no longer so. Its counterexample is now sought under the old rule, and the true rules must hold there.
