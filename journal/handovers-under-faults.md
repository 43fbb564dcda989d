# Handovers under faults, on real processes

**The problem.** Handovers worked in one process, with four members, no mirrors and no load. Somebody who had not written them was to break them at
full size. [The laboratory](../lab/README.md#changing-members-and-keys) describes the scenarios that came of this, and [the results](results/handovers.md) have every run.

## How the laboratory follows a lineage

- **A script numbers machines, and not members.** A member's number shifts at each handover, and a seat can move to another machine. So the old
  faults, such as killing or wiping, work unchanged on newcomers. Newcomers' names sort in among the old ones, so that the numbers really do shift.
- **The checker learns the lineage only from recorded answers.** Handing it the script's own copy would have been simpler, but would not show that readers can get one.
- **The old attackers were left as they are.** Their tricks go by the numbers of the genesis. The new ones know links only as peers, and so last through any handover.
  The price is that the cleverest attacks on voting, such as `hidden-polka`, have not been played across a handover on real processes.
- **Small clusters run at a quarter of the period.** Keys and links last up to 192 rounds, which would add six idle minutes to each run.

## What was found

No run gave a wrong answer, lost a round or left an old key on a disk. These things did show.

1. **A handover is a burst of work, which one machine cannot do for 120 members in time.** When a third of the seats change, each member checks the
   new keys' proofs, shakes hands on new links, and newcomers fetch the past. Profiles of the 30 seconds around one gave 0.7 s of CPU for an old member
   and 0.9 s for a newcomer, rounds included. That is nothing on a member's own machine. With 170 processes on 8 cores it left no core idle for over 20 seconds.
   Making most members quiet did not help, so the rounds are not the cost. That is why `replace-all` can now be spread over hosts. On five machines its worst lag fell from 7.8 s to 0.2 s.
   Much of that work later proved to be needless, as [the next section](#why-three-scenarios-were-late) tells.
2. **Liars get a new start in each committee.** Each committee's rounds are opened by a new machine, which has not caught them yet. So at its first round,
   members must test single shares again. It is the likely cause of two of the late spells on one machine, which fell at those rounds.
3. **Colluders can hold an honest renewal back by one block beyond those that they make.** A block has room for f new sets of keys, the oldest requests first, and
   f colluders can fill it with their own. They cannot keep that up, because their next requests are younger than the honest one.
4. **A power cut can split requests over two blocks.** At 120 members, a motion and 30 renewals that were pending at the cut took two handovers. Nothing was lost.
5. **A newcomer could log that the beacon had halted,** in the instant between getting its seat and its first link. A member listens for six seconds before it
   raises an alarm, and a newcomer had used those up while it waited. They now begin when it has a seat.
6. **A mirror's upstreams do not follow the lineage.** Its operator must name some of the newcomers, and restart it, before the last of its upstreams leaves. The scenarios name them from the start.
   [The runbook](../docs/RUNBOOK.md#leaving) now has that step, and a mirror that no upstream serves logs an error that says what to do.

## Why three scenarios were late

`handover-wipe`, `handover-amnesia` and `handover-power` broke limits on time at 120 members, and the first guess was only that the machine was too small. But the
older scenarios restart as many members on such a machine in time. So we profiled the whole machine with `perf` while the scenarios ran, and found four faults of the product.

1. **Every power cut lost the note that the genesis had been verified,** because the note was never synced. So each member checked all 120 members' proofs again before it did anything else.
   That took the first 6 seconds after a cut, and some 35 core-seconds. A test that only kills members cannot see this. The note is now synced.
2. **All links were dialled at once.** A handover that changes 39 of 120 keys makes about 3,900 new pairs, each with two connections, which no round needs for ten minutes.
   After four such handovers a restart has some 22,000 pairs to link, where rounds need 7,140. Now only the links of a committee with rounds that are overdue, or due within 8 periods, are dialled at once.
   A member dials the rest in turn, ten in a period and away from the due times. While over a third of the links that it needs are down, it dials only one in a period.
   (That was a mistake, and [has been undone](what-status-claims.md).)
3. **Two ends that dialled at once could close both connections, again and again.** A new connection replaced the old one, and each end saw the two in its own order. One end had a head start of
   0.3 to 0.6 s, but a handshake across the world takes about as long. A test now forces that meeting, and the old code had no link after 58 dials. Both ends now keep the
   connection of the end that goes first, and its head start is 1 to 2 s. In the profile, handshakes went on for over 20 s after a handover. We did not count how many of them had met in this way.
4. **New keys' proofs were checked several times, at ordinary priority:** as a request, once more for a motion, and in every block that held them. They are now checked once in a process, at low priority.
   In `BenchmarkHandoversAt120`, the requests and the block of one handover fell from 321 ms to 225 ms for each member.

One guess was wrong: that a start verifies the lineage anew at great cost. It checks no proof, and takes 53 ms for four handovers, so it was left alone.

**The price** is that a new committee's links take longer to come up. A member with 39 new peers dials them within 8 s, and sooner if they dial too. Its first height normally begins half a minute later.
After two of the power cuts, members with new keys began to vote a height later than they used to, and slower links are the likely reason.
Dialling on threads of low priority would have no such delay, but was not built: a handshake mostly waits for the network, and each would hold a thread meanwhile.

**What is left.** `handover-power` and `handover-wipe` now pass, but `handover-amnesia` fails at a later blow than before. There, 39 emptied members must learn four handovers again, and took up to a minute over it.
We suspected the fourth change, since the goroutine that checks requests also takes in the lineage, which now waits behind work of low priority. With that undone, they learned it in 10 to 38 s,
but the run failed at the same blow. The slower links are the next suspect, and that blow has not been profiled. Emptied members also report a halt that is not there, if their links take over six seconds to come up.

## Mistakes in the tests

- The usual estimate of the time to start was too short for the quick period, whose blocks hold 45 tiny epochs. Runs failed before their first fault, so they now get twice as long.
- `thieves` pauses f + 1 of the new committee, and expects the old one to go on opening rounds. On a slow machine the new committee's rounds had begun by then, and the beacon
  rightly halted. The script now works out whether that will be so, and then requires a recovery in the usual time.
- The scenarios for each step could run out of members to remove if they missed a moment. Newcomers may now leave too.
- `censors` took the keys that it had destroyed itself for an early erasure.
