# Slow disks

## The problem
Seven members whose syncs took 0.5 s agreed on no block, and halted, while `status` called them all `ok`. So did 120 with syncs of 2 s at 40,
and a bare quorum with one such disk. The record was saved before each ballot, inside the timeouts, and a member heard nothing while it saved.

## Where the syncs were
These are one member's syncs for one healthy block of 7 members, counted with `strace`. Those of a failed turn are read from the code. The waits are those that follow one another when the quorum needs that member, read from the code.

| for | syncs before | now | waits before | now | how |
| --- | --- | --- | --- | --- | --- |
| the height's folder and seed | 3 | 2 | 3 | 1 | The seed is synced with the block. |
| the block | 2 | 2 | 2 | 1 | The file and its name are synced at once. |
| the value | 2 | 0 | 2 | 0 | A lock and a decision are saved with their values. |
| the record | 16 | 12 | 12 or more | 6 | It is saved for a note, for the first intents and for the lock. Writes are shared. |
| the decision | 2 | 2 | 2 | 2 | |
| the store | 12 | 12 | 12 | 8 | Commitments, shares and claims are written at once. |
| **a block** | **37** | **30** | **33 or more** | **18** | |
| **a failed turn** | **8 or more** | **2 to 4** | **6 or more** | **0** | The lease is ahead of the turn. |

Each round takes two more, after the member's share has left. The count hardly fell. What mattered is that no sync is left inside a timeout.

## What was chosen
1. **No ballot but a lock is saved before it leaves.** A restarted member already treats its record as a copy from the midst of the vote: in the turns that the record
   has leased, it signs only precommits for nothing. So saving a prevote bought nothing. The one new rule is that such a ballot, shown to its member later, does not prove the record stale.
2. **The record is written in the background,** one write at a time, and each holds all that has changed. A write first waits an eighth of the last one's time, so that a member's own intent and the others' share it.
3. **The lease adapts, and the timeouts do not.** A lock waits for its witnesses while no timeout runs, and a late precommit still decides its turn. So only the lease of the next turn could be late.
   A member keeps it ahead by as many turns as its last two intents took to be witnessed. Faulty members cannot make that longer than the honest quorum does. It costs up to 8 turns after a restart in that height.

The formats of the record and of the height's files are unchanged. The decision's file now fills its field for the value.

## Options that lost
| option | why |
| --- | --- |
| waits that grow by a factor, and carry over | Silent proposers lengthen them too. In a trial, 39 in a row beside one slow disk stretched a height to 891 s. |
| the record in two slots, with one sync | Damage to the newer slot looks like a torn write, and gives a record that is one save old. |
| the same, with a checksum in each sector to tell those apart | It would save 3 of the 18 waits, for a new format and readers that can meet half a write. Not built. |
| a longer first lease | The first intent has no nonce, so two copies of a record could lease different turns under one mark. |
| signing the headers before the decision is saved | It would save 2 waits, but that file is the evidence against stale records. Not built. |

## Measured
Each is one run. The delay is added to every sync, and delays overlap, which is kinder than some disks are.

| members | syncs | before | now |
| --- | --- | --- | --- |
| 7, the unchanged program under seccomp | 0.5 s at all | no block in 59 s, and a halt | 10 blocks in 241 s, no failed turn, longest gap 2.5 s |
| 120, `slow-third` | 2 s at 40 | no block in 400 s (an earlier trial) | 227 rounds, longest gap 2.05 s, worst lag 0.08 s |
| 120, `slow-last` | 2 s at one, and 39 dead | not run; 7 members with that timing halted | 237 rounds, longest gap 2.08 s, worst lag 0.12 s |

In `slow-last` every round needs the slow member's share, so its lag shows that no sync stands between the due time and a share.
The two large runs shared 32 cores, and each covered seven blocks. By the runs' lengths, the seventh was at every member within about 54 and 74 s of its cue, where 322 s are allowed.
A block covers 60 s, so syncs of 2 s are near the limit: 18 waits and the making fill a block's time at about 2.5 s (calculated).

The model of leases now loses all that is unsaved at each restart. It holds in 614,861 states, and catches an intent that is told before it is saved.

## The worst height
Without a slow disk in the quorum nothing has changed. Beside one, this is the vote of 120 members on a fake clock, with 39 colluders as the first proposers and saves of 4 s
(`go test ./internal/member/order -v -run 'SilentProposersCost|ProposerThatLocks' -slow-members 120`). The schedule allows the vote 225 s. Making, storing and their syncs add about 58 s (calculated), and the buffer is 322 s.

| the colluders | the vote | the height |
| --- | --- | --- |
| are silent or dead | 163 s | 221 s |
| use up every timeout, and lock nobody (calculated: 225 s and five saves) | 245 s | 303 s |
| lock one member in each turn | **342 s** | **400 s: missed** |

In each measured case the first honest turn decided. **The last row is [not solved](bugs/SD1-colluders-beside-a-slow-disk.md).** A lock must be witnessed by a quorum's disks, and its turn cannot end before that.
Such a turn took 8 s, and takes about 13 s if the colluders also keep the slow disk busy with new intents (calculated). So the buffer covers 19 to 29 such proposers in a row, and a longer run has a chance under 2^-38 at each height.
That takes 39 colluders and a 40th member that is not sound. Saves of one sync would not close the gap. Showing the polka to all only moves the instant that the colluders aim at.

## Wrong guesses
- That the timeouts had to adapt. What was wrong is what they covered.
- That a background write was enough to share it. Intents that came during its first wait were held for the next write, until they were let in: six silent turns then took 34 s, and not 49.

## An independent attempt to fork it
None succeeded. Nothing that leaves early can be contradicted, since a restart bars every leased turn, and a lock, an intent and its answer still wait for the disk.

| tried | result |
| --- | --- |
| Six rounds of power cuts in one height, at a bare quorum with writes of up to 4 s, lost logs, and leases up to nine turns ahead. Each message is compared with its sender's file. | It held in 80 of 80 schedules. It fails if an intent or an answer leaves early, if a restart forgets the lease, or if no ballot is excused. |
| excusing every ballot of the height, on purpose | No test of stale records or copies that we ran noticed. One now does. |
| four real members, two of them `e9cccf82`, while one is stopped or killed in the midst of a vote, and comes back as either release | The chain went on each time, and all held the same values. |
| the 29 planted flaws that touch records and votes | All are still found. Version 1's rule forks at seed 42 and halts at 157, as before. |

**Going back to the last release cost a member its record,** if it had stopped after a prevote. That release takes any ballot that the record lacks for proof of an old disk.
It is safe, but the member sits the height out, and the manual lets operators go back. A member now saves its last ballot when it stops.
One that crashes in the midst of a vote, and is then started as the old release, still discards its record and rebuilds it. We saw that once.

**Two crashes under the race detector were [Go's own](bugs/Q7-race-detector-crashes.md).** Those runs lacked the `-cpu=1` that `lab/testjobs` gives every test on a fake clock. With it there was no crash and no race.
`TestOnlyAFirstTryGoesThroughSorters` failed there, and in 2 of 120 runs without this change. It counted turns by one member's votes, and that member had heard the decision before it voted. It now counts everybody's.

## The tuning of rules V1, V4 and V5
[The protocol page](../docs/PROTOCOL.md#voting-at-a-height-that-is-under-way) has the rules.

- **V1.** With the spreading of the value, the exchange of intents takes under ten hops (`schedule.Prelude`).
- **V4. Carrying.** Each time that it repeats an intent, a member asks two of its witnesses to carry it to those that have not answered (`order.askCarriers`). A member runs one such *errand* a hop, the oldest first.
  The witness of a carried intent checks its signature, and answers with a signed *testimony*, on `Hash("testimony", chain ‖ committee's hash ‖ u64(height) ‖ u16(owner))`. The carrier passes that on, and the owner checks it
  (`order.receiveTestimony`). The schedule does not allow for this way, which adds seven hops or more to each intent.
- **V5.** If a member's last two intents each took k times eight hops to be witnessed, it keeps k to 2k turns ahead from turn 1 on, with k at most 4 (`order.signer.lead`).
  The wait of a precommit for a block takes up to three hops (`schedule.Witnessing`), or longer if the quorum needs a slow disk.
  No other ballot waits for a write, since rule V6 makes up for those that a record lacks. A member saves its last one when it stops.
  A member precommits nothing if a polka comes in the last three hops of its wait for prevotes, as far as the turn has no time left over from the wait for the proposal (`order.voter.follow`).

With f down, the 2f + 1 answers that a member needs must come from the q − 1 others. One that restarts in the midst of its vote counts its own record's among them.
