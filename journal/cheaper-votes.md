# A cheaper vote, and bundles that fill no link

## The problem
In a healthy turn each member sent every other six messages: two intents, two answers to those, a prevote and a precommit.
With 300 real members on 32 cores, the end of a height kept the whole machine busy for six seconds, and so made three rounds late.

Bundles of votes had another fault. Everybody sent a polka to two proposers, and after a failed turn a proposer sent its ticket to everybody, ahead of its own share.
At 1,000 members each of those is 45 MB, or 3.6 s of a link of 100 Mbit/s.

## Where the time went
We profiled 60 real members on four cores, from the value to the stored block. That took 90 ms a member.

| part | share |
| --- | --- |
| reading and writing links | 25% |
| Go's scheduler and monitor thread, mostly waking for those | 20% |
| replacing files, mostly the signing record | 11% |
| the engine, without its signature checks | 7% |
| collecting garbage | 7% |
| certifying and storing the block | 7% |
| checking the votes' signatures | 5% |

So a message cost about 100 µs at its two ends, and a signature 50 µs. **We had guessed that signatures and syncs were the trouble.** We fixed those first, and the whole did not measurably change.

## The roofline
A member must verify 2q signatures, since it may have to pass a polka or a decision on. In a batch each takes 20 µs, and alone 33 µs, both in a warm cache.
The rules need six writes of the record: to begin, for two rounds of others' intents, for two votes and for a new mark. Each takes about 1 ms of CPU.
The least number of packets is six each way, if one member collected for all. That makes 10, 15 and 33 ms at 120, 300 and 1,000 members (calculated).

## Options for the packets
| option | packets a member sends, at 300 | what else it costs |
| --- | --- | --- |
| all to all | 1,794 | |
| only to q members and a margin | about 1,300 | a timer for the rest, and no gain with f dead |
| one collector, with signed answers | 12 | 1,000 signatures more for each member, and 31 MB from the collector |
| a collector for each group of *writers* | about 190 | every flush is a packet to all |
| **a sorter for each group of *receivers*, with pairwise tags** | **158** (measured) | a second trip in each step, and 3 MB from a sorter |
| drop an intent | 1,196 | a member that loses its record could no longer find out whether it has voted |

Only the first and the chosen one were built. The others are calculated.

A tag is an HMAC under a secret that two members derive from their consensus keys. That takes 50 µs for each pair, once for each committee.
Keys sent over the links would have needed a rule for restarts. The secret is only ever hashed, so it tells nothing about a signing key. No outside cryptographer has reviewed this use of one key for both.

Sorters change no rule. A letter is heard as if it had come on its writer's link. A sorter can lose, delay or repeat it, as a carrier (rule V4) already could with an intent or a testimony. So the models are unchanged.

**The price is time.** A healthy height takes 0.7 s and not 0.3 s at 120 members, which is why a chain for draws has no sorters.
Faulty sorters stall a vote for four hops, after which it costs more messages than before. With trips as slow as the schedule allows for, they could fail one honest turn.
That is like a run of faulty proposers that is two or three longer (calculated), and comes out of the lookahead's slack.

## What it gave
**Real members** on 32 cores, by `tallylab bench --uplink none --mirrors 1`, in alternate runs. The *burst* is the whole machine's CPU from the value to the stored block.
The runs of 300 had a block every 12 rounds, and not every 60, so that a window holds two.

| members | burst, ms a member | CPU a member a round, ms | lag p50, ms | lag p99, ms |
| --- | --- | --- | --- | --- |
| 120, before | 277, 222 | 33.3, 29.8 | 11.1, 10.5 | 13.7, 12.1 |
| 120, after | 193, 183 | 29.4, 29.7 | 13.2, 11.7 | **20.8, 18.9** |
| 300, before | about 600 | 97.7 | 39.7 | 222 |
| 300, after | about 290 | 64.2 | 21.2 | 97 |

The host took cores away in five of these six runs, and unevenly: more from the new code at 120, and more from the old at 300. So the worse lag at 120 is neither explained nor shown to be real.

Most of the burst that is left is not the vote. In a profile of 120 members, `order` and its engine took 26 ms a member, links aside. And every block was still followed by three steps from all to all:
the signatures for its certificate, a claim of the new height, and a heartbeat.

**Real voters in one process,** on a fake clock, with lines of 100 Mbit/s and trips of 1 to 50 ms (`TestALargeCommittee`). Work takes no time on that clock, and a message costs no system call.
With faults, a third are dead or collude, and the first two proposers are among them. The CPU includes making the pairs' secrets, and the test's own work.

| members, faults | a height | messages, KB a member | writes | CPU a member | most KB ahead of a share, out and in |
| --- | --- | --- | --- | --- | --- |
| 120, none | 0.7 s | 81, 111 | 9.4 | 40 ms | 38, 52 |
| 120, dead | 7.0 s | 197, 195 | 19 | 73 ms | 26, 16 |
| 120, colluding | 6.7 s | 1,677, 409 | 19 | 92 ms | 57, 18 |
| 300, none | 1.0 s | 164, 255 | 9.6 | 76 ms | 90, 46 |
| 300, dead | 8.3 s | 397, 456 | 19 | 138 ms | 62, 36 |
| 300, colluding | 7.9 s | 5,034, 1,817 | 18 | 204 ms | 142, 27 |
| 1,000, none | 1.2 s | 915, 842 | 9.4 | 267 ms | 308, 169 |
| 1,000, dead | 13.4 s | 2,728, 1,996 | 18 | 603 ms | 216, 135 |
| 1,000, colluding | 13.0 s | 15,798, 7,687 | 17 | 701 ms | 678, 268 |

So at 1,000 members a share waits at most 54 ms on its way out. A healthy height verifies 2q + 1 signatures, and each write is two syncs.

**Each change alone.** We took one at a time out again, at 120 healthy voters in that test, three times each on busy cores. The noise is about 5 ms.

| without | CPU a member, ms | messages | what else is known |
| --- | --- | --- | --- |
| nothing | 35, 40, 36 | 78 | |
| sorters | 29, 27, 33 | 723 | Messages are nearly free here. The difference is the pairs' secrets, which are made once. |
| verifying in batches | 38, 40, 51 | 79 | 2 ms by benchmark. A bundle's votes used to be verified twice. |
| dropping the log's syncs | 41, 36, 43 | 79 | Seven syncs a height. |
| naps between messages, and fewer wake-ups for each vote | 38, 41, 44 | 77 | |
| any waiting of letters, intents and votes for each other | 91, 89, 97 | 768 | 16 writes. Sorters are worse than useless without it. |

The pause while a round is due was not measured alone.

## Bundles
Bundles now travel on the paced lane, at every size. That alone keeps a proposer's share from waiting.

**Pieces are used later than the design said.** Relaying is one more step from all to all, with 90,000 packets at 300 members, where the proposer can send its ticket whole in 0.44 s.
So a bundle is cut only if that would take over two hops.

**Turns are hardly longer.** The design added four hops to the wait for precommits, and two before a proposal. With those, a chain of 120 could have grown to only 207 members, and 1,000 would have needed a lookahead of 37 minutes.
But a member that colluders have hurried waits 13 hops for a proposal after it has a ticket, and needed only 8. So a ticket may wait three hops for nothing.
And no proposer waits for its polka to arrive. Only a member whose lock forbids the proposal does.

## What failed
- **An old intent took the place of a newer one** among those that wait to be saved, when everything was sent again around the sorters. A sorter could have done that for ever, by repeating a letter.
  Now the higher number stays, and no letter is read from a member once it has sent an intent itself.
- **A proposer's ticket as its word that it has one.** At 300 members that worked. At 1,000, colluders asked the proposer for repairs, its paced pieces left late, and 22 MB of tickets filled its link for 1.8 s.
  It now says so in a small message that is not paced.
- **Tags without the height.** A colluder could keep letters, and use up their writers' allowance with them at every later height.
- **Sorters for turn 0 only.** With a dead first proposer a height then took 930 messages at 120 members, and a third of all heights have one when f are dead.

## What we left
- The certificate's signatures still go from all to all. Members that have certified leave the height, and repeat nothing. So sorters could let a few do so, and starve the rest of their signatures.
- A precommit and its new mark could share a write. That would save 1 ms, in the code that must never be wrong.
- The simulation and the fault scenarios of CI have too few members for sorters or pieces, but for the stage `large`. To run them with those, make `scaleOf` return `scale{group: 3, pauses: true, largestWhole: 1}`.
  We did that for nine fault scenarios, which passed, and for 140 schedules, of which one failed. In seed 14 of `TestBrokenLinks`, a member that reached only one other had decided a height,
  missed a signature of its certificate, and then could not get the block confirmed in a hearing. The vote was over by then, and the code from before these changes halts in the same way in 1 of 600 such schedules.

## Rules L1 to L4 in full
These rules say only how and when messages travel, so safety does not depend on them.

- **L1. Sorters.** From 64 members on, the members are in groups of up to 16, by number. A group's *sorter* is its first member in the order that is in reach, leaving out place 0.
  A member hands the sorter its intents, answers to intents and votes for that group, as *letters* (`order.post.hand`). The sorter sends each receiver one *parcel* of all that have come.

  A letter's tag is HMAC-SHA256 of `u64(height) ‖ u16(writer) ‖ u16(receiver) ‖ message`, cut to 16 bytes. The key is `Hash("letters", chain ‖ committee's hash ‖ 8abG)`,
  where aG and bG are those two members' consensus keys (`order.tagger.tag`).

  A member that has waited four hops for one step sends everything again itself, and uses no sorter for the rest of the height. Whoever hears from it that way does the same for it (`order.post.sendAgain`).
- **L2. First tries.** Sorters serve only the first three turns, and only while no earlier proposer is in reach (`order.height.isFirstTry`). In those turns a member also stands still while a round is due,
  if its height is on time (`order.height.pause`). A chain for draws uses neither L1 nor L2.
- **L3. Bundles for a proposer.** Polkas and tickets are *bundles*, and are paced so that shares pass them. From 150 members on, a member sends a proposer its bundle at once with a chance of 16/n, within 1.5 hops with 128/n, and otherwise after three.
  It sends none once the proposer has said that it has one (`order.height.owe`). Where sending a ticket to all takes over a hop, the wait for prevotes grows by the excess, up to a hop.
- **L4. Bundles from a proposer.** A proposer that would need over two hops to send a bundle to all cuts it into a piece for each member, any q − f of which rebuild it (`order.height.showToAll`).
  A member relays its own piece to all, once, and only for the proposer of its present or next turn (`order.height.receivePiece`).
