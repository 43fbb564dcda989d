# Registering draws in blocks

[The stamps of version 2](stamps.md) let a rigged lotto verify, lost confirmed plans in a power cut, and could halt the beacon, because
they were a second agreement protocol with a private memory. A plan is now put in a block, so the chain is the only memory, and
[a stamp](../docs/REGISTRY.md) is a path through block headers. The cost is time: a stamp takes about two minutes where it took half a second, and the
draw comes about ten minutes after its list.

## How we knew

Version 2 was attacked from outside. Its rounds held, and its stamps did not.

| what happened | the cause | now |
| --- | --- | --- |
| A lotto verified, although its organiser knew the numbers while tickets were on sale. | A ticket named only a day, so any round of that day would do. | The ID holds the closing minute, in digits that anybody can read, and the round is after it. |
| Two colluders of seven filled the keys disk in 14 minutes, and the beacon stayed halted. | Each member kept private notes beside its signing record. | There are no notes. A block has room for 128 claims, whoever asks. |
| A power cut lost 434 of 753 confirmed stamps from every look-up. | Stamps had a store of their own, which never synced. | A block's claims are stored and copied with its shares. |
| A handover with no fault ended stamping. | The new committee had to copy 64,788 notes from the old one. | A new committee inherits the chain, and needs nothing else. |
| Colluders could stop all stamps with a trickle of messages. | Stamps had their own polls and quotas to attack. | To stop registration they must stop agreement. |
| Five honest plans a second spent the day's quota in 104 s. | Every retry counted. | There is no quota, and a repeated claim takes no second place. |
| One link turned two draws green, and a collision of 64 bits hid a stamp. | There were several identifiers, and an index of short hashes. | There is one ID, of 160 bits, and a look-up proves absence as well as presence. |

Our own tests had missed these because each tried a rule against the fault that it was written for. None asked what the notes cost
at the largest size that the quotas allowed, or what a ticket's holder could actually compare.

## The two designs

The first column was measured on version 2, and [its results are kept](../experiments/stamps/results.md). [The present results](results/draws.md) have the runs at 120 members.

| | members sign each plan | plans go in blocks |
| --- | --- | --- |
| time to a stamp | 0.3 to 0.5 s when idle; 2.9 s or never at a handover | the next two blocks: 109 s at the median and 153 s at most (measured) |
| least notice of a draw | 9 s | about ten minutes |
| plans a second | up to 50, which raised lag p99 3 to 9 times | 2.1, which is every block full |
| a member's memory of draws | private notes, to be copied after each start and handover | none |
| kinds of message | 11 | 1 |
| can "never registered" be proved | no | yes |
| a stamp's size | a certificate and a short path | 0.9 KB, and 79 KB after 255 full blocks (measured) |
| checking a stamp, besides its certificate | | 0.5 ms at most (measured) |
| a round's proof | 639 B | 671 B |

Somebody who needs a result in seconds can still hold a draw with no registration, and publish its hash themselves.

## What attacking the design changed

The design was read as a cheating organiser would read it before it was built. These rules changed.

**There are no spare IDs.** The design let a ticket print a second ID, to be used if the first went void. But an organiser can register both. A look-up of the
spare cannot know that it is a spare, so it shows green numbers that do not count, and one ticket again has two results. Mending that needed
the first ID in the spare's claim, and a second stamp in its receipts and look-ups. After a proved void the organiser now refunds, or announces a new ID.

**An ID shows its closing time, and has a checksum.** As 39 plain digits it would be 14 characters shorter. But then a ticket could say "closes at eight" beside an
ID that closed in the morning, and only those who checked afterwards would see it. And without the checksum, a mistyped ID is a good ID that nobody registered, so
a mirror would truly prove it void to a ticket holder who had won.

**A stamp ends with two headers, and not with the next block's root.** The design saved 264 bytes by hashing on from the claim's block to the next one's header.
But that needs the next block's claims, which a mirror may not have yet, or may have from a twin block that was later dropped. Now a stamp
needs only sealed blocks, exactly as a round does.

**"Not registered" has an age.** A mirror that wants to bury a draw need not lie: it can give a true stamp from an hour ago. So a checker compares
the stamp's last block with its own clock, and asks elsewhere if that block's rounds are over.

**An ID does not fix the list, so a proof of entry cannot be checked against the ID alone.** An organiser could give each entrant a proof from a
different list, all with the right ID. Such a proof is checked against the hash in the stamp.

**Networks take turns in the pool, and nobody has a quota.** A limit for each address was what honest retries had used up. A line for each network, of which the longest
makes room, gives the same protection with no clock and no setting.

**A mirror always hands a claim to its first upstream.** With two upstreams chosen at random, a listed organiser's claim would mostly reach
members who had not listed it, and a flood would crowd it out there.

## Wrong guesses

- **We expected the product to lose 2,000 lines, and it lost about 930.** The old stamps took 2,816 out of the servers. The formats then cost 640, the pool and its routes 550, and the
  blocks and the audit 300. The commands and package `draw` grew by 360, because they now do more: IDs, bets, and results from the chain alone.
- **We expected a stamp within 140 s.** That left out the 20 s in which the sealing block is made, and the time until the client asks again.
- **We took a block that a pool had missed to be harmless,** since a claim would at worst be registered twice. That is true of a member. But a mirror went on
  handing on claims that members refused, until they filled its place. [The review](attacking-the-registry.md) found that, and three more flaws.
- **We chose a mirror's second upstream from all of them.** With a third of the members dead, that often lost a block, so it now chooses among those that give it rounds.

## Tried on paper, and left out

| idea | why not |
| --- | --- |
| Have members refuse a second claim for an ID, so that one leaf would be a whole stamp | Agreement would need every earlier block of the window, so a member with one damaged record could not vouch. |
| Have members refuse senseless claims | The rules of draws would become rules of agreement, and a new method would need every member to upgrade. |
| Salt the list's root, so that nobody can confirm a guess at a whole list | An organiser could then withhold the salt, and a regulator who held the filed list could not tie it to the draw. |
| Refuse organisers' keys of small order | Anybody can sign for such a key, but that is no worse than an organiser who publishes a good one. Only members judge signatures, so no two checkers can differ. |
| Close "as soon as possible" at the present minute | The draw would come no sooner. Closing one lookahead from now gives readers one rule: you had the ID before its closing time. |
| An index from IDs to blocks | The ID already names its first block. The longest search hashes 256 full blocks in 37 ms (measured), and the last 256 are kept in memory. |

## The reasons for the small rules

[The registry's page](../docs/REGISTRY.md) states these without their reasons.

- **A claim holds the numbers themselves,** and not their hash, so that anybody can work out a result that the organiser would rather not publish. It holds no text.
- **Only members check signatures.** Otherwise an organiser could look for one that members accept and some checker refuses, and use it to disown a result.
- **An ID has check digits** because a typing error would name a draw that was never registered.
- **The window is counted in blocks,** so a halt does not use it up. Repeated IDs are allowed so that agreement needs no memory of claims. On a chain of very short blocks, a notice may fall outside its window.
- **Each leaf names its neighbour,** and the last names the first, so the leaves divide the circle of all IDs between them.
- **A stamp needs a sealed block.** If members vote twice after losing their records, two blocks with the same values and different claims can be certified, but only one is built upon.
- **A claim can move to a shorter line,** so that nobody can keep another's claim behind a flood. Offers are random because members with equal pools would otherwise all offer the same.
- **A code's minute is bounded,** or an abandoned ticket could stay pending for years. A code never has an ID's length, so an older checker refuses it.
- **A path has one length,** or one position could hold a leaf at each of two depths. The code comes from the user because one plan can stand at many positions.
- **A buyer refuses a closed ticket,** since a seller could hand out known losers, and one with a result, since a false one would hide what is owed.
- **A late part of a series is void,** since an organiser could otherwise shift a series by registering late.
- **An office has at most two claims waiting,** so when blocks are full, batches grow and the backlog does not.
