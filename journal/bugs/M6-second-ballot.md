# M6: A member with an old disk could sign a second ballot

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberWithAnOldDiskNeverSignsASecondBallot`, `TestAnOldRecordThatNobodyProvesOldStillDoesNotVote`, `TestACopyMadeInTheMidstOfAVoteNeverSignsASecondBallot`, `TestACopyThatNobodyCanTellFromTheRecordGoesOnAndContradictsNothing`, `TestNoLockLeavesBeforeAQuorumHoldsAnIntentForIt`, `TestACopyFromBeforeALockIsProvedStale`, `TestNoCopyOfARecordContradictsItsMember`, `TestCopies`, `TestIntents`, `TestOldDisks`

It is fixed within [the bound for a fork](M1-old-disk-fork.md). Where colluders, old records and resumes reach 2q − n, no design can tell an old record from a sound one, and it may be cleared.

## How it showed
A member voted, and was restored to a disk from before that. If none of the first q − 1 members to answer it remembered the vote, it went by the old record, and could vote otherwise.
That was so even if all had seen the vote, once they had restarted. The others could then hold proof against it.

## The cause
An unproved record still voted. If it had not, a member that merely restarted while a height was under way would have had to sit that height out, and with f down that is a halt.

## The fix
The first part is that of [M3](M3-empty-disk-halt.md). A record begins a height only once 2f + 1 answers deny that its member had sent an intent there.

That left a copy which was made after the intent. It looks like the record of a member that crashed just then, and such a member must go on. [Rules V5 and V6](../../docs/PROTOCOL.md#voting-at-a-height-that-is-under-way) close that.
The member renews its intent before a precommit for a block leaves, and ahead of each further turn. A record that has begun a height goes on only if 2f + 1 answers know of no intent beyond its own.
In the turns where it may have cast ballots that it lacks, it only precommits nothing.

Something must wait for witnesses. With f down, a turn cannot end without this member's precommit. If both kinds of precommit could leave unannounced, a copy from just before would not know which one had.

## The attempt that failed
Every ballot first waited for witnesses. That passed this bug's test, but each step took three trips. A healthy height missed its test's 500 ms, trips of a second decided nothing within a minute,
and one of 48 schedules of `TestOldDisks` never caught up. With even four more hops in each turn, a block of 120 members no longer outlasts a usual height, so the promise of a round every 5 s was not covered.

## What it cost
- The wire version is 13, and the record's format is 6. The new release reads formats 4 and 5, but older ones refuse format 6.
- A healthy height takes two more trips, 2n² more small messages and a few more writes of the record. Each failed turn takes as many more messages and writes. The record grows by 20 bytes for each member.
- The slowest turn and the lookahead are unchanged. For that, a member no longer locks on a polka that comes in the last three hops of a turn's slowest course (`TestAMemberLocksLateOnlyIfTheTurnHasTimeForItsWitnesses`).
- A member that restarts in the midst of a vote loses its say in the turn that it was in, and in the next if it had precommitted. If it is needed, as after a restart of all, those turns fail.
- It also needs 2f + 1 answers from records, where any q − 1 replies did. Any q members with records are enough. With f down and one more without a record, it waits for a resume.

## What was run
The first two tests fail on the code before intents, and the third on the code before leases, with "member 0 signed two ballots". The simulation now excuses an old record only beyond the bound.
The model of leases holds for two turns and four marks, and catches seven weakened rules. `TestCopies` passes 30 schedules, and finds both of its planted flaws by seed 4.
Just before the deadline for locks was added, `TestSchedules` passed 100 schedules, `TestOldDisks` 48, `TestIntents` 40, `TestHandovers` 30 and `TestBrokenLinks` 20. With it, each passed its usual ones.
Two older flaws were masked. `old-record` now takes out the new checks too, and the schedule for `no-lock` keeps its partition 20 s longer. Nine scenarios about restarts, wipes and colluders passed at 7 members.
Nothing was run on 120 processes.

A second tester found no way to two ballots and no halt. Real members were killed in the midst of votes, alone and all together: with f down, with copies of a record put back, and with an upgrade from formats 4 and 5.
With every sync delayed by 100 ms and f of 7 down, a height whose first turn decides took 5.6 s from the intent to the certificate, where it took 3.8 s before.
But ten faults that were planted in the leases passed this package's tests, for which `order/marks_test.go` was written.
