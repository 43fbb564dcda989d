# M6: A member with an old disk can sign a second ballot

**State:** open. **Found by:** a tester. **Test:** `TestAMemberWithAnOldDiskNeverSignsASecondBallot`, which is expected to fail

This is what [the fix for M1](M1-old-disk-fork.md) leaves of the promise that a member with an old disk never signs two conflicting votes.

**How it shows.** A member votes, and is restored to a disk from before that. If none of the first q − 1 members to answer it remembers the vote, it goes by the old record, and may vote otherwise.
A review showed that this is so even if all had seen it, once they have restarted: a member then remembers only the votes of the last decision.
The others may then hold proof against it. No round gets two values unless 2q − n members collude, are restored or are resumed at that height.

**The cause.** An unproved record still votes. If it did not, a member that merely restarts while a height is under way would have to sit that height out, and with f down that is a halt.

**What is left to try.** The announcements that [M3](M3-empty-disk-halt.md) needs would mend this too, except for a copy that was made while its member was voting at that very height.

**What was run.** The test failed as expected in 5 of 5 runs. The first 200 schedules of `TestOldDisks` kept 187 such records, which sent 180 conflicting ballots, and none forked.
