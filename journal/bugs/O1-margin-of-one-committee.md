# O1: status allowed stopping a member by the margin of only one of two committees

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberThatCannotSeeEveryCommitteeAllowsNobodyToStop`

**How it showed.** After a renewal on a new machine, that machine and its mirror showed a margin of 1, and `--min-margin 1` succeeded. The old committee, which still opened the rounds, had none. Stopping a member halted the beacon.

**Cause.** A report covered only the committees in which its member has a seat, with no sign that there was another.

**Fix.** The report lists the others as `unseen_committees`. `--min-margin` fails while there is one, and the table and the reason for a halt say so.

**Cost.** For one lookahead after such a change, `--min-margin` fails at a new machine, at a leaver, and at a mirror that passes on their views. The metric of the margin is still that of the committees seen.

**What was run.** The tests were seen to fail with the fix taken out. The tester's script passed once, as did its control.
A second tester read the change, and found no way to break it.
