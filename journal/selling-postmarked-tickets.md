# Selling postmarked tickets, and orders that are safe to repeat

A registered ticket took seven minutes, or 23 s on a second chain. A quorum's postmark on a batch proves its age with no block. This page is about the office and the checker.
Figures are measured (m) or calculated (c). The measured ones are from four members on two cores of a machine whose load was 25 to 55, so they show orders of size.

## The limit

A buyer must hold its ticket 4 s before the round. The office cuts 3 s before that: two for the postmark and the disk, and one for the buyer. A plan waits up to a period for its cut.
So a result takes 7 to 9 s (c), and no code can be quicker under these rules. The goal of 5 s needs another deadline. A slip that misses costs its plans 2 s.

| interface | load | from the order to a verified result, p50 and p99 (m) | CPU for a ticket (m) |
| --- | --- | --- | --- |
| Go, on a simulated clock | 5 a second, across a handover | at most 9.0 s | 13 µs to sell, 36 to parse, 9 to accept, 6 to draw; 1.2 ms for each slip |
| Node, selling and drawing | 1,000 a second | 8.2 and 9.4 s | 0.96 ms |
| Node, with the buyer too | 500 a second | 8.1 and 9.1 s | 0.97 ms |
| a relay, three calls for each | 1,000 a second | 9.1 and 11.2 s; in a worse run 11.3 and 13.3 s, and 22% had closed when they were offered | 0.8 ms |
| `ticket sell` | 10,000 plans | out in 2.1 s; again in 0.8 s; `sold` 0.24 s; `audit` 0.18 s | |

The relay shared its two cores with the members and with a driver that cost as much as it did. Its profile is flat: HTTP, JSON and collection. A slip's tickets all leave at one moment,
so one process that is both seller and all the buyers has two seconds of calls to make in one burst. That stands in the way, and has not been mended.
`go test ./draw -bench Postmarked`, `go test ./ticket -bench RecallOrders` and `js/test/bench-postmarked.js` give the CPU times.

## Decisions

**The code holds the closing second, the number and all of the slip's hash.** The postmark is in neither the code nor the seed, since a slip has many. The second is not in the slip, so a checker
holds it to the round. Otherwise a crook could print a later one, and sell with the value known. For that reason `CheckOffer`, which has only a chain's hash, refuses every postmarked ticket.

**A postmark is checked again when the lineage grows.** A buyer needs a current round, or retired keys would pass. The first version forgot this in `Find` before the round, and said *postmarked* of
a retired committee's forgery. A test found that. A resume cannot change a ticket's result: members sign only for a sealed round, and the seed has nothing else of the block.

**One file for each slip, which never changes.** It is saved before the slip leaves, and again with the postmark before a ticket does. So the second file is exactly the record of a sale.

| option | why not |
| --- | --- |
| the batches' files, with twins and spares | Those exist because a restore sets a growing file back. They also bind each leaf to a claim's ID. |
| one log for each hour | A restore would take back sales and numbers. It saves 43,000 files a day for an office that sells in every round (c). |
| saving only before the slip leaves | After a crash nobody could say whether a ticket had left, so an order could get two. |

**An office whose numbers are refused twice skips to 65,536 times the round.** That is past all that a lost copy can have used, and the audit shows the gap. Skipping after any miss would fill an
honest office's record with gaps in an outage, so it takes the word of over half of the mirrors. Members could not send the key's last slip as proof, since they keep only a number.

**An audit does not pass unsold numbers.** An honest slip that misses uses up its numbers. But a crook can call any secret try a miss, and make up its plans afterwards. The first version ended with status 0 for those.

**An order's ID is a field of its sale's line, and the index is in memory.** It is made from the files at the first order after a start: 1.8 s for a million (m). A table on the disk would remember for good,
but both languages would have to share it, and a restore would set it back. So orders are known for the last day of selling, up to a million sales. That is 17 minutes at 1,000 a second (c).
An office that was down for a week still knows them.

## What failed

- **The chain for draws is the wrong one for postmarks.** It seals a block only seconds before its rounds. There 7 of 14 slips missed, and p99 was 15 s (m). A lookahead of 6 s gave no postmark at all. Hence `ForPostmarks`.
- **Finding an order by searching its file** made 50,000 repeats take 12.8 s (m). With the line in the index, 10,000 take 0.8 s.
- **50,000 tickets from one command** were 87 MB, and the last left 2 s after it had closed (m). The limit is now 10,000.
- **Node read each ticket anew at every step, and asked for the latest round for each buyer.** At 500 a second 96% of the buyers were too late, at 2.7 ms a ticket (m, under a load of 100).
  It now remembers a frozen ticket and shares the question. Not reading the code again took `accept` from 183 to 41 µs by itself. The other two were not timed apart.

## Faults

`TestEveryOrderGetsOneTicket` passes one folder between a relay and Node by four power cuts and six kills, while buyers repeat their orders. Each of 498 orders had one ticket, with no gap (m).
Its timing happened to leave no slip unsold. The tests on a simulated clock stop an office between the two writes.

A take-over from an old copy gives second tickets for the orders that the copy lacks, and so does a clone of a running machine. Each ticket still has one result.

The older fault runs, for registered tickets, need a chain of 400 ms blocks, and fail on full cores. At a load of 70 eleven of twelve failed once. At a load of 110 eleven did again, and the refusals named the cause:
the newest round was up to 65 s late. Two such chains side by side, with no office, were 38 s late without postmarks and 43 s with them, and a member took 55 and 58 ms of CPU for a round (m).
With blocks of 1.2 s, 26 of 28 cases passed. The two take-overs then pause the seller for longer than a rival waits: the code from before postmarks failed the one that was tried, and both pass at 400 ms.

## An attempt to cheat

**One mirror with retired keys got a forged postmark accepted** while the buyer's other two were down. `Accept` took any current round, and a plain read waits only 2.5 s for a hearing. The first call gave up
after 2 s, which hid the hole, and the second passed. The organiser could have kept the true postmark, and shown it only for a result that it liked. `Accept` now needs the round confirmed, as a draw's is.
The price is [KB13](bugs/KB13-draws-wait-for-a-majority.md): with half of its mirrors dead, a buyer refuses.
`Find` had the same hole, and called the forgery *postmarked* until its round. It now needs the same confirmed round, so during a halt it fails as unavailable. `Wait` is unchanged.

| tried (m) | outcome |
| --- | --- |
| 9,049 altered tickets, bundles and codes, in Go and TypeScript | One verdict differed: TypeScript took a bundle whose stamp was empty. It now refuses that too. No result differed. |
| a resume that replaced a block with a handover, while a crook asked for every round in reach | Six rounds got postmarks, all sealed before. None was of that block. Readers of both handovers got the same results. The chain was then too late to sign any more. |
| a halt, and a clock up to 9 s slow | The closed ticket was refused, and drawn afterwards. A clock that is slow by the whole halt is [KB3](bugs/KB3-slow-clock-and-mirrors-behind.md). |
| `accept` with three mirrors | It took 0.1 s, also with one dead, and 1 s with one silent. Tickets came with 2.9 s left. |
| a folder that the last release filled, in Go and in Node | Both new offices gave its 20 receipts, and the old and new checkers agreed on each. |

One bug was fixed later: a failed write that could not be taken back could give an order two tickets ([OC4](bugs/OC4-failed-write-gives-two-tickets.md)).
