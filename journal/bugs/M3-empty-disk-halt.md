# M3: With 39 members down, one empty disk stopped the beacon

**State:** fixed in part. **Found by:** a tester. **Test:** `TestWithFDownAMemberThatNeverVotedReturnsFromAnEmptyDisk`, `TestIntents`, `TestWithIntentsNoMemberVotesTwiceOrIsStranded`, `TestOneWitnessProvesARecordStaleSoThatItCanBeResumed`, and `TestWithFDownAMemberThatHadVotedReturnsFromAnEmptyDisk`, which is expected to fail

The promise check found it too, as R4. It is fixed for a member that had not begun to vote, which is the case that was reported.

## How it showed
With 39 members down, one more was killed after the others had begun a height, and came back with an empty disk. It had never voted there.
All 81 were linked, and no block was agreed until another member returned or an operator resumed this one.

## The cause
The poll asked only whether others had *noted* the height, and they had. So the member sat the height out, and the height could not end without it.

## The fix
[Rules V1 to V3](../../docs/PROTOCOL.md#voting-at-a-height-that-is-under-way) have it in full. Before its first ballot at a height, a member sends a signed *intent*, and waits until q − 1 others have saved it.
A poll also asks about the asker's intents. If 2f + 1 answers deny the height, the member is *cleared*, and votes there from its memory. It gets a record at the next height, as before.

A tester's trial had this design. A review of it found four faults, and this version differs as follows.
- **The trial had a new halt.** An old record whose intent had been witnessed was neither cleared nor proved old, so `resume` refused it. Witnesses now keep the intent's signature, where the trial kept a bit.
  One honest witness then proves the record stale, even after a restart of all, and it counts as lost. Colluders cannot forge that proof.
- **A late resume could wipe the votes in memory.** Discarding now only writes over the file, if the member has no record.
- **Old records could not be read.** The review advised to read them as having witnessed everybody. That would stop a committee that upgrades while a height is open, since nobody could be cleared.
  They are read as having *forgotten* that height's intents instead, as a resumed record has. Such an answer clears a member with a record, and never one without.
- **The status** counts a member that votes from memory as a voter, and asks to resume it only if nothing else would help.

Do not let a member without a record repeat what the others have voted. The tester tried that, and the member signed two prevotes for one turn.

## Why it is safe
The claim is that a cleared member has signed nothing at that height in an earlier process, unless there are over f colluders, or 2q − n colluders, old records and resumes together. That is the bound that held before.

Had it signed, 80 others would have witnessed its intent. The 39 others may deny that, and so may 39 colluders, which makes 78 of the 79 that are needed. So an attacker needs one honest witness to deny it. These are the ways to try.

| attack | why it fails |
| --- | --- |
| Crash the witness. | It answered only once the intent was on its disk. |
| Destroy its record. | It then gives no answer. It held a value, so it gets a new record only for a later height, which denies nothing at this one. |
| Have it witness while it has no record, and crash it. | The same. If it does not crash, its new record is made from the memory that holds the intent. |
| Have it be cleared, so that it takes part again. | It votes from memory, but still writes no record and gives no answer. |
| Make its record unreadable for a while. | It writes over the file before it witnesses or votes. |
| Have it note the next height, which drops the intents. | It then says that anybody may have begun the heights before. |
| Roll its record back. | It cannot prove that record for a height that had a value, so the answer is unproved. Two of those are left out, and a third makes 42. |
| Have it resumed. | It denies nothing at that height to a member without a record. To one with an old record it is one more unproved answer, and counts towards the 42. |
| Replay an answer from before the intent. | Answers are signed with the nonce of this process. A member that discards its record draws a new one, and is no longer cleared. |
| Lead the member to a retired committee, whose keys have leaked. | It may vote there, as it could before with a provisional record. But being cleared is in memory, and ends with that committee. |

The last row is also why a cleared member writes no record. Its answers say that the next height was not noted in *this* committee, and that height may belong to another.

## What is left
- A member that loses its record *after* its intent must still sit the height out. That window is the few trips of a vote, where it was all the time from the first note. But with f down, or colluders that hold their votes back,
  the height then stays open. Witnesses for every ballot [were tried, and were too slow](M6-second-ballot.md#the-attempt-that-failed). They now know of each lock, but not what it is for. To give the member its record back,
  each would have to keep every member's lock, with its polka and value, or the member could neither free itself nor bring the others to its side. That was not built, and it is not shown to be impossible.
- At 3f + 1 members, with f down, only 2f others can answer. And with exactly q up, the answers are too few if two of them have restarted during this height. Those are the cases that
  [no design can tell from an attack](M1-old-disk-fork.md#why-no-design-can-do-better).

In each, `status` names the resumes that end the halt.

## What it cost
- The wire version is 12, and the record's format is 5. The new release reads format 4, but the old one refuses format 5.
- Each height takes two more trips and 2n² small messages. The lookahead is unchanged: the ten hops that it allowed for a value to spread now hold these trips too (`schedule.Prelude`, `TestAllVoteSoonAfterTheFirstHoldsAValue`).
- The record grows by 66 bytes for each member, and is written a few more times at each height, at most eight times a hop. [V8](V8-trickled-intents.md) bounds those that colluders can force.
- With f down, an old disk that had sent its intent now stops agreement until it is resumed, even if nobody had seen a vote of it. Before, it went on, and could sign twice.
- At first a member voted only while it had links of its own to q − 1 others. [V5](V5-one-broken-link.md) mends that.
- A member that restarts needs 2f + 1 answers from records before it begins a height, where any q − 1 replies did. Any q members with records are enough for that.

## What was run
The first test failed before the fix, and passes unchanged but for two more checks. These are the tester's stories, with each member a process. Colluders that lie ran a build that denies everything and always votes.

| story | before the fix | after |
| --- | --- | --- |
| f down and one emptied, 6 members | halted in 1 of 1 | went on in 1 of 1, as did the control that keeps its disk |
| the same, 12 members | halted in 2 of 3 | went on in 5 of 5; in the three whose logs were kept, the member voted from memory |
| a split of 6 with a lying colluder, and one old disk and two empty, or two and one | | safe |
| the same with three old disks, or 4 members with one, which is beyond the bound | | forked, as before |
| one resume and three lying colluders, 12 members | | safe |

The model holds for 4 to 7 members, up to 6 with one colluder and two old disks, and catches nine weakened rules. `TestIntents` passes 200 schedules, `TestSchedules` 300, and `TestOldDisks` and `TestHandovers` 100 each.
Six new planted flaws are found by seed 29. The weakened poll still forks. `TestIntents` first failed at two seeds, where a colluder, old disks and resumes together had reached the bound for a fork.
An old record was then cleared and voted again, as the argument allows, so the simulation now excuses that.

Twenty-odd scenarios about records, wipes, restarts, colluders and handovers passed at 7 members. `stalled-amnesia`, `all-records-lost` and `worst-order` first failed, on timing or because the attacker could not act, while their two cores
were full with other clusters. Each passed with cores to spare, and `worst-order` failed on the crowded ones before the fix too. Nothing was run at 120 members, and the promise check's own step was not run again.

A second tester upgraded running committees of 4 and 6 at four points of a height, with f down, and each went on within 4 s. That tester found no way to two values, but one new halt, [V5](V5-one-broken-link.md),
and planted faults that the unit tests missed, for which `order/witnesses_test.go` was written.
