# M6: A member with an old disk could sign a second ballot

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMemberWithAnOldDiskNeverSignsASecondBallot`, `TestAnOldRecordThatNobodyProvesOldStillDoesNotVote`, `TestIntents`, `TestOldDisks`, and `TestACopyMadeInTheMidstOfAVoteNeverSignsASecondBallot`, which is expected to fail

**How it showed.** A member voted, and was restored to a disk from before that. If none of the first q − 1 members to answer it remembered the vote, it went by the old record, and could vote otherwise.
That was so even if all had seen the vote, once they had restarted. The others could then hold proof against it.

**The cause.** An unproved record still voted. If it had not, a member that merely restarted while a height was under way would have had to sit that height out, and with f down that is a halt.

**The fix** is that of [M3](M3-empty-disk-halt.md), which has the argument for it. A record begins a height only once 2f + 1 answers deny that its member had sent an intent there.
Intents are in the witnesses' records, so a restart loses none.

**What is left.** A copy that was made after the member's intent, and before its last ballot at that height, looks like the record of a member that crashed just then. Such a member must go on, so the copy does too,
at that one height. It signs twice only if it is held at that height, and none of the first q − 1 to answer remembers its later ballots. Closing that takes witnesses for every ballot, which was not built.
An old record can also be cleared wrongly where colluders, old records and resumes reach 2q − n, which is [the bound for a fork](M1-old-disk-fork.md).

**What it cost.** See M3.

**What was run.** The first two tests fail on the code before the fix, with "member 0 signed two ballots". The simulation now excuses an old record only in the two cases above, and passes 200 schedules of `TestIntents` and 100 of `TestOldDisks`.
The model finds both cases when it is allowed them, and no other.
A second tester killed members at each write of the record, brought them back with old or empty disks, and got no second vote. With lying colluders, a voter was cleared again only with one old disk more than the allowance (`TestAVoterIsClearedAgainOnlyBeyondTheAllowanceForOldDisks`).
