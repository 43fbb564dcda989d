# How a member goes from one committee to the next

**The problem.** Every part of a member was written for one list of members: its links, its queues, its votes and its shares were all
indexed by a member's number. After a handover the numbers shift, n and q may differ, and two things overlap for ten minutes: the new committee
agrees on blocks while the old one still opens rounds. With handovers in successive blocks, six committees have unopened rounds at once.
[The protocol page](../docs/PROTOCOL.md#changing-members-and-keys) has the rules that came of this. This entry has the choices, and the flaws in the first design.

## The structure

Only the last row was built. The figures for the others are calculated.

| option | for | against |
| --- | --- | --- |
| A whole member for each live committee, with its own links | Nothing inside needs to change. | Each handover costs 14,280 TLS handshakes at 120 members. A run of handovers keeps 12 sets of links, or 2,900 connections a member. |
| One of each machine, made aware of committees | One machine, with no switching. | Every array and every quorum in three machines needs to ask which committee it is for, and their tests no longer cover what runs. |
| **The machines as they are, one committee at a time, over one set of links** | The rules of a committee stay as they were proved and tested. | Two kinds of number, and one place that turns one into the other. |

It works because nothing needs two machines of a kind at once. Heights are decided one after another, so `agree` and `order` are stopped at
a handover and started again from the disk. To them that is a restart, which they had to survive anyway. Rounds are opened one after another, so `reveal`
changes machines at the committee's last round, with the next epoch decrypted ahead. `backfill` and the monitor deal in peers, and serve all committees.

**A link joins two keys, and not two names.** The first design moved each link from a member's old key to its new one, one link at a time. That needs rules for a link that
changes in mid-message, for both ends changing at once, and for an old and a new machine that both claim a seat. With a link for each pair of keys,
a handover only adds links, and the old ones close minutes later when nothing uses them. The price is twice the links to and from a renewed member, for a quarter of an hour.
A thief keeps its links for that time too, but they speak only for the old committee, where the seat was already counted as faulty.

## Flaws in the first design

1. **A member that had lost its keys could not hand in its renewal.** It was to repeat the request to the makers, but it has no link to them, and a thief can take over the links of one that has.
   So any stranger may call a member's port with a request. The same calls serve the lineage, which spares a newcomer from needing a mirror. Strangers together get 5% of the uplink and a tenth of a core.
2. **A handover without its block could stop the chain, and so could a block without its handover.** Colluders can be the first to hold a certificate. Had they shown only the handover, members would have left a
   height whose block no honest store held. Had they shown only the block, members would have dropped the one file that names the new committee's keys. Now agreement moves only with the block, and the block is taken only with its handover.
3. **The test for a retired committee's answers could never be met by some.** A rebuilt record was to count as lost at the next handover, unless a certified block held one of the member's dealings. A block takes only the first q dealings,
   so a distant member might never get in. Such members would add up over the years, and all lose their records at one handover. Counting answers is simpler: a retired committee cannot give q of them.
   A record from 2f + 1 answers is provisional until there are q, which takes one more trip if at most f members are faulty. Where n = 3f + 1, the two numbers are equal.
   That was one answer too many, as [a review showed](attacking-handovers.md), and the rule is now q − 1.
4. **A leaver could not see the round that lets it go.** It was to erase its keys 128 rounds after their last, but the others linked only to committees with unopened rounds. Links now last 192 rounds.
5. **A member that slept could wait for ever on a committee that had gone.** It would ask that committee for its next round, over links that all had closed. A certified block proves that its cue was opened, so the member
   now skips there. A committee's links close only once such a block exists. A longer lookahead moves the cue backwards, so the proof is the newest cue of any committee.
6. **A newcomer needs rounds that it cannot open.** Its first heights start at cues that belong to the old committee. So a member copies the rounds of any committee in which it has no seat.
7. **An honest dealing could be shown as proof of cheating.** Its signature named an epoch and no committee, so it failed the public check for anybody whose lineage ended one handover early. Dealings now name their committee.
8. **The pace of overdue rounds followed the wrong committee.** The reserve must outlast the slowest height, and heights are the newest committee's.

## What is left

- After a motion that lengthens the lookahead, the first few cues are already public, so whoever chooses the motion's block has a little say in those heights' order. That can cost
  time and never a value, and up to 120 members the lookahead allows for the worst order.
- A member that is away for all of the 192 rounds after it loses its seat never gets the rounds that would let it erase its keys. It says so in its log, and its operator must erase them.
- Addresses are not passed on. Either end dials, so a newcomer needs only its own list, but two newcomers of the same motion need at least one of them to list the other.

## Measurements

All are from 40 member processes on 6 shared cores, with a period of 1 s and a block every 20 rounds.

**Renewing every live seat.** With 13 members dead, so that every other was needed, all 27 handed in renewals at once. They took three handovers in successive blocks.
Over 316 rounds, one member's lag was 20 ms at the median and 111 ms at most, and 23 to 36 ms for each new committee's first round. All 27 erased their old keys.

**The cost when nothing changes,** in three alternate runs of 40 rounds:

| | before | after |
| --- | --- | --- |
| CPU a member a round, ms | 12.0, 11.3, 11.6 | 12.6, 12.2, 12.3 |
| median lag, ms | 15.0, 7.4, 7.1 | 10.8, 7.2, 7.4 |
| 99th percentile, ms | 47.6, 13.0, 10.3 | 52.2, 9.2, 13.8 |

The lag is unchanged, but the aim of no more CPU was missed by 0.7 ms a second. The cause seems to be two new timers, each of which wakes once a second to look in the key folder.
In one more run, a build without them took 11.6 ms, against 12.1 with them and 11.7 before. Looking less often would win that back, and delay a renewal by as much.

At 120 members, choosing 39 renewals costs a maker 220 ms, and checking them costs each member 83 ms. They add 33 KB to the block.

## The tuning of rules H1 to H10
[The protocol page](../docs/PROTOCOL.md#changing-members-and-keys) has the core of each. Every committee has its own n, f, q, member numbers and timing.

- **H1. Handing in.** A member reads requests from its key folder. At each height it sends the valid ones to all its peers (`changes.Service.reviewOwn`). It also calls one random member a second with each,
  until it is in force. Whoever is called with a valid request that is new to it passes it to all (`changes.Service.Answer`). A request that came on a link is never passed on.
- **H2. Keeping.** A member keeps every motion, and for each seat the renewal with the highest version, while the next handover could carry them out (`changes.pool.add`).
  Unless a notice is due (H3), a maker puts in the oldest motion that need not wait, and then as many renewals as fit, the oldest first (`agree.height.selectContents`).
  - A motion that adds or removes somebody *waits* while the next committee would lack a quorum, counting its running newcomers and its members in reach. A member does not vouch for a block
    that gives notice of it (`agree.WouldHalt`), though such a block is valid.
  - The last f + 1 makers of a height never propose a motion that could have to wait. From wave 2 on, neither does a maker that has found one in a valid block of an earlier wave (`agree.motionsThatWait`).
  - A member counts a newcomer as running for 14 s from a `Challenge` of its own that the newcomer has signed, with the link key that the motion names (`changes.Service.SeemsToRun`).
    That `Presence` signs Hash("presence", chain ‖ key ‖ nonce ‖ name). The name is that of the member that the newcomer called, or empty if it was called itself.
  - Either end may call, every few seconds. The member does if it has the address. The newcomer asks one member a second for a challenge, which it gets only if a motion waits for it, and then asks them all (`changes.Service.callAsNewcomer`).
- **H3.** Members and mirrors store a notice in one write with its tip, and take no block without it (`store.Store.PutTipWithNotice`, `history.Checker.checkBlock`).
- **H5. Cues.** A height's cue lies one lookahead of its own committee before it. After a longer lookahead comes in, the first few heights start at once.
  After a shorter one, the first cue comes later by the difference, so the operators' commands take off two blocks at most.
- **H6. Opening.** A round is opened by the committee that was dealt its shares. A member releases no share of a committee's rounds until it is past the last round of the committee before (`reveal.Service.step`).
  It copies the rounds of a committee in which it has no seat (`reveal.Service.follow`). A certified block shows that its cue was opened (`schedule.Opened`), so a member skips a committee whose rounds all lie before that cue.
- **H7. Links.** A link joins two link keys, and speaks only for the seats that hold those keys (`roster.Links`). So a member that has renewed has two links to each peer for a while,
  and they share its one account (`mesh.Mesh.divideAccount`). New links are dialled at once. The end with the lower key tries first, and if both dial together, both keep that end's connection (`mesh.link.yields`). A handshake may take 30 s.

  A committee's links are closed and refused 192 rounds after its last, or one block after the block that H10 asks for, whichever is later (`member.mayUnlink`).
  But a member keeps or reopens those links while it holds the shares of a published round of that committee, and lacks its opening (`member.Services.seatsToLink`).
  A leaver keeps them, and its keys, for 64 rounds more. A restart begins that count anew.
- **H8. Learning.** Members tell each other the number of their newest committee, and ask for the handovers that they lack (`changes.Service.askClaimants`). A member calls for them if it has
  no seat, or no more than f links, or if its blocks have run out (`member.Services.isolated`). Until it sees its seat, a newcomer does only that, and shows that it runs (H2).
- **H9.** Keys that wait for their seat cannot poll, so if their record is lost too, the present keys poll for them. They get a blank record once q − 1 others have answered,
  2f + 1 of them with a lower height (`order.rebuildLaterRecords`).
- **H10.** A member erases a file only if that still holds the retired keys. A leaver that was down while its links were closed gets the rounds that it needs by calls (`member.Services.callForLastRounds`).
