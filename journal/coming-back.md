# Coming back to an old chain

**The problem.** A member used to fetch blocks one at a time from height 1, and to open every round in order. By
calculation, an empty disk took 11 to 48 hours on a chain of five years, and the member counted as faulty meanwhile.
Damage was worse: a member dropped everything after a bad bit. With one bit flipped in a different place on each member,
published rounds vanished from all of them. The scenario `bit-rot` shows it: on the first version, no round ever came again.

Now the store may have holes, `backfill` fills them, and `reveal` skips ahead.

## What to fetch first
A certified block proves itself without its past, because the quorum that signed its headers had checked all that they
hash. So a member asks for the newest block at once. Seals prove themselves too, and everything else is checked against one.

| priority | what | how it is asked for |
| --- | --- | --- |
| urgent | the newest block; the seals and shares of unopened rounds; recent openings; holes that have just appeared | of 1, 2, 4 and then 8 peers at a time, until one delivers |
| the past | openings and their seals, then commitments, then shares, each newest first | four batches at a time, checked at low priority |

Commitments and shares come last because they are nearly all of the bytes, and only transcripts and audits need them.

**A wrong first idea: fetch the tip's headers, and then its shares like any other hole.** Colluders can be the first to hold
a block's certificates. They could show the headers and withhold the rest, and the member would have left the height for a
block that no honest store had yet. The second idea, headers with shares, was still wrong. A new tip replaces the old one, and
the old block survives only as its seal. Colluders who gave every honest member the tip alone would have destroyed that block
everywhere. So the tip, its shares and the seal before it are one message, and the last two are stored no later than the first.

## Whom to ask
A peer's word only decides whom to ask, so the cost of a liar is time. These figures are from the simulation in
`internal/member/backfill`, which runs one member's real rules among 119 scripted peers, of which 39 are silent, lie, refuse or dawdle.

| over 1,000 seeds, with round trips of up to 200 ms and up to 5% loss | slowest |
| --- | --- |
| an empty store holds all that the unopened rounds need, on chains of up to 65 million rounds | 2.9 s |
| a damaged record is fetched, in the midst of fetching the past | 0.8 s |
| a member that missed a height has the new tip | 1.3 s |

At first only silence widened the search. The simulation found colluders that answered just before the wait ran out, so
that they were asked one after another, and the member was not ready after 30 s. Now every failure widens it.

For the past, the member asks whichever peer has kept it waiting least, so 39 colluders get a third of its time and no more.
The past of 30,000 rounds took 17 s among honest peers, and at most 27 s with colluders (simulated).

A peer that lacks a batch says where its own hole begins, and is next asked for what lies below that. One refusal thus covers a
hole of any size, and records that nobody has cannot hide older ones that somebody does. The alternative, remembering which peer
refused which batch, needs a table that grows with the chain. Holes that nobody can fill cost about four small requests a second.

## Where to go on opening
A member must never help to open a round while an earlier one is unopened and left behind, or the chain would have a gap.
So it skips only on proof. An honest member releases shares at most 64 rounds beyond its first unopened one. Any round with a
valid proof therefore shows that all rounds 64 before it are out. A member that is shown one goes on from there, in order. It does not
store the round that it was shown, because colluders may have opened that one privately, ahead of those before it.

If every store is lost, nobody can show a round. Four ways to find the place were considered:

| start from | verdict |
| --- | --- |
| the oldest block beside the keys | Unsafe: a member that was itself catching up holds only later blocks, and enough of those would leave a gap. |
| the round that the newest block's making waited for | Safe, but after a stall of agreement it is older than the blocks that are kept. |
| a round copied beside the keys every 32 rounds | Built, and taken out. It was safe, but for a moment members denied rounds that they had served after the copy. |
| **the newest round, which the store writes beside the keys** | Chosen. The store already wrote it to a second file, so moving that file cost nothing. |

Members' copies differ if one was down, and the later ones would never release the earlier rounds again. So a member that is asked
for a round which it knows to be out, but has lost, answers with its share. The same answer lets members open a round again that
all of them have lost. They try that only when fetching has stopped filling the holes.

## When a share may leave
That rule used to be spread over four exits of the function that also paced overdue rounds. It is now `mayLeave`, which is checked
again at the send, and pacing can only hold a share back. These faults were planted one at a time, and each failed `go test`:
a service whose clock is 1 s early; a member that is behind saying "no more", in the machine and in the service; a member that exits
on damage, in the wiring and in `reveal`; a skip to 8 rounds before; no widening; no hurry for damage.

## Measured
`lab/scripts/return.sh` ran twice on a synthetic chain of 5 million rounds, with four members on a machine that other work kept
saturated. One member was down, so the beacon stood still until the member with the empty store took part.

| from the start of its process | first run | second run |
| --- | --- | --- |
| it serves the newest round | 1.0 s | 2.3 s |
| a new round opens with its share | 1.1 s | 2.4 s |
| it may vote | 1.1 s | 2.4 s |
| it serves the round 100,000 before | 29 s | 39 s at most |

At 120 members, in `wipe-record`, 39 that had lost everything but their keys served the newest round again after 3.5 s. That chain was young.

Five openings were damaged in the second run, three of them on the member that was fetching the past. Each got one 503, and was
served again 0.02 s later. At the first run's rate, five years of rounds would be readable after about six hours (calculated). Their
shares take longer, since 525 GB are 16 hours at 75 Mbit/s.
