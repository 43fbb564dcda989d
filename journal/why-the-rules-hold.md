# Why the members' rules hold

[The protocol page](../docs/PROTOCOL.md) states the rules. This page has the arguments for them, under the same numbers and with the same words.

## Lost and old records

**Why rule 20 is safe.** Suppose that the member had voted at this height before it started. Then a value existed (rule 10), so q members had signed one roll. When that roll was written, each honest
one of them had noted the height (rule 6), and had not restarted since (rule 8). From then on each has a record that notes the height, or has none, or has an old or resumed one that is unproved, since
its own poll would fail by this same argument. So the answers with a lower height come from the f that did not sign, from the colluders, and from unproved records, of which n − 3f − 1 are left out.
They reach 2f + 1 only if there are 2q − n [42] colluders, old records and resumes together. Nor can the block before hold a dealing of this process, since that block was certified before it started.
Nor can its decided value list a token of this process, since a height has one decided value, and a certificate comes after the decision. So only a member with an old or a resumed record can vote twice, and a fork takes 2q − n members that do, with the colluders.
[The model](../lab/model) checks this in every state of small committees.

A ballot never expires, so old records add up at one height however far apart in time they are. A machine whose memory is restored too, or a second machine with the same keys,
can say that it is proved, and so is one of the f.
[No design can allow for more](bugs/M1-old-disk-fork.md#why-no-design-can-do-better), if q members are to go on after all of them have restarted.

**Why a safe resume changes no value.** It may replace block H. But both blocks then follow one block H − 1, so by rule H3 they name one committee,
and that committee decides H + 1 once, which seals only one of them. [A model](../lab/model/notices.go) checks this.

## Intents

**Why V3 is safe.** Suppose that an earlier process of this member signed a ballot at this height or a later one of this committee. Then q − 1 others had witnessed its intent there, so at most f others had not.
Take an honest witness, at any time after it answered.

- If it still has the record or the memory in which it saved the intent, it holds the intent or has noted a later height. It denies nothing, and a record that it rebuilds from that memory keeps the intent.
- If it has lost both, it does not answer. A value existed before its new process began, so rule 20 gives it a record only for a later height, and that denies nothing either.
- If it has an old or a resumed record, it may deny the height. But for the same reason it can prove that record only for a later height, so its denial is an unproved one.

The asker's own denial counts only if its record is old, and is unproved too. So with c colluders and k old or resumed records, at most f + c + max(0, k − (n − 3f − 1)) denials count.
While c ≤ f, that reaches 2f + 1 only if c + k is 2q − n [42], which is the bound above. Lost records do not appear in the sum. Within the bound, then, a member signs conflicting ballots only if it was resumed at that height,
since a copy that has begun the height is bound by V5 and V6. (At the one height that is open during an upgrade from a release without those rules, any old record may.) [The model](../lab/model/intents.go) checks this in every state of small committees.

**Why V5 and V6 are safe.** By the same count, a record is cleared only if no witnessed intent outdates it. So it has every precommit for a block that has left, and with that its lock, and every ballot that has left is in a turn
that it has leased. Those that it lacks are therefore proposals, prevotes and precommits for nothing, in turns where it will sign only a precommit for nothing. Its own mark then outdates every other copy that has a lock which never left.
[A further model](../lab/model/leases.go) checks this for a member that goes back and forth between copies.

**Why V3 strands nobody.** A sound record is marked before its intent is sent. So nobody holds an intent that outdates it, and any q members with records clear it, though all have just started.
An old record that they do not clear is shown its own signed intent by an honest witness. It then counts as lost (rule 18), so `status` and `resume` treat it like any other.

## Handovers

**Why H9 is needed.** A member that has lost its whole disk can be shown a lineage that ends early, and so be led to poll a committee that retired long ago. More than f of that
committee's keys may have leaked since, and could deny a height at which the member has voted. But we assume that f + 1 members of each committee leave it for good, with keys that never leak. The asker is not one of those, so at most q − 2 answers come from a retired committee.
No more than q − 1 may be required, since that is all the honest others. Colluders could otherwise keep every rebuilt record provisional, and end them all with a renewal.
The answers that those members gave before they left must not be added to the thieves', which is why answers expire. For the same reason we assume that the leak comes at least ten minutes after they have left.

**What a handover costs a member that is coming back.** It must poll each committee anew, so every handover that falls within its poll can make it sit out one more height.
Two kinds of member also arrive at a handover without a record, and count as faulty there: one whose record is still provisional, and a newcomer that lost its record while it waited.

## Claims

**How long colluders can keep a claim out.** They can leave it out of the blocks that they make. But no honest member checks their block before their wave (rule 5),
and an honest maker in place 0 finishes before the next wave, on a network that keeps to the hop. Nobody can steer the order (rule 2), so at each height place 0 is honest with a chance of q/n [81/120].
That maker hears every honest member that is linked to it, and up to 127 members each seat's first claim gets a place. So a claim that stays first in one honest member's offer
misses k blocks in a row with a chance of at most (f/n)^k. At 120 members that is a wait of 1.5 blocks on average, over 12 blocks with a chance of 1.4 in a million, and the 128 blocks
of rule C5 with a chance under 2^-207 (all calculated). The bound fails while the network is so slow that first makers miss their wave, since colluders with faster links can then win in later ones.
It also says nothing of a claim that a flood keeps from the front of every offer, which is why operators can list organisers.

## The reasons for smaller parts

| rule | part | reason |
| --- | --- | --- |
| 1 | A height starts at its cue. | Members start together whatever their clocks say. |
| 2 | The seed is an opening. | Nobody can steer an opening, so nobody can put colluders first. |
| 4 | One dealing is the maker's own. | A dealer that knew all the others could make the mix invalid. |
| 4 | Rebuilt bytes count as the maker's. | One of the q − f members that relayed them is honest. |
| 6 | A height is noted only after the spreading. | A member that loses its record gets no new one at a height that others have noted, so this keeps that time short. |
| 7 | A maker writes new rolls. | Colluders may give a token and never sign. |
| 10 | Proposers begin at place ⌊n/2⌋. | A faulty member wastes time as a maker or as a proposer, and not as both. |
| 12 | The record holds all that is needed. | Safety holds whatever becomes of the engine's log, and a member can finish a height while f others are silent. |
| L1 | A letter has a tag. | Only its writer and its receiver can make that, so the sorter need not be trusted. [Another entry](cheaper-votes.md) has the measurements. |
| L2 | Sorters and pauses serve only first tries. | Colluders can then fail at most one honest turn of a height, which comes out of the lookahead's slack. |
| 18 | Mirrors get 20 s at most. | They are not trusted. |
| 19 | A lost record's file is written over. | It may be a record that was resumed at an earlier height, which at the next start would deny what this process has done. |
| 20 | There are three ways. | Colluders cannot withhold a certified block. A maker takes only the first q dealings, but with time to spare it waits for every token. |
| 21 | No resume is at height 1. | Members that have lost everything wait there. |
| V3 | A member that votes from memory writes no record. | It no longer knows whose intents it had witnessed, and the height after this one may belong to another committee. |
| V4 | One carrier in between is enough. | A block's maker has links to a quorum. |
| V5 | A late polka gets a precommit for nothing. | No turn then grows longer. |
| 24 | An opening is passed on at once. | When only q members are up, every share is needed. TCP takes about 400 ms to repeat a lost one, and this copy arrives long before. |
| 25 | An opener waits 200 ms, or 40 ms. | Readers are served first. But if three active members fall silent, a mirror may have no other. |
| 26 | Members ask one who is left off a list. | They see for themselves whether it has failed, so one honest opener is enough to show a failure. |
| 28 | A member with a slow clock stays active. | It must hear the majority in order to follow it. |
| 29 | Wishes are repeated. | A lost message or a restart leaves no two members at odds for long. |
| H1 | A call needs no link or seat. | The member's keys may be lost or in a thief's hands. |
| H2 | A motion waits for a quorum. | A committee without one could never undo it. |
| H2 | Some makers propose no motion that could wait. | It then cannot be in every honest block when it becomes unsafe, and colluders cannot put every height off until the last makers. |
| H4 | A member stays until it holds the handover and its block. | Colluders could show one of the two and keep the other, and nobody would be left to certify them again. No two committees work on one height. |
| H4 | It makes no block below a known handover. | Only a value that exists can then be decided again. The keys that decide there may have been stolen. |
| H7 | Old and new keys have their own links. | A handover drops no link, and a thief of old keys is heard in the old committee alone, where its seat counts as faulty. |
| H7 | Links are dialled at once, and may take 30 s. | The next block is the new committee's to agree on, and a handshake that is given up adds to the work. |
| H7 | A leaver stays for 64 rounds more. | The others can then fetch what it has opened again. |
| H9 | Present keys poll for waiting ones. | All the records that were lost while renewals waited would otherwise be missing at one height. With 2f + 1 lower answers, no later committee can have begun. |
| H12 | Small committees need one machine fewer. | Broken links then stop nothing. |
| H12 | Old links need no hearing. | A thief must make new links. |
| H13 | One upstream suffices on time. | No keys have leaked by then, as H9 assumes too. |
| H13 | Naming does not count at a mirror. | Its own member may have been cut off with it. |
| H13 | `restore` goes on after 2.5 s. | The last copy may be at one mirror among dead ones. |
| U2 | A member waits for every member's limit. | A quorum would not do, since f of it could then fall silent. |
| U4 | A switch can be given up. | Thieves of retired keys can plant one. |
| U5 | A chain is founded on protocol 2 at most. | Every release speaks that one, so a new chain need not wait for the absent. |
| C1 | An offer is a message of its own. | A maker goes on with the first q dealings, and claims that came with the others would be lost. |
| C2 | A late maker waits for offers too. | A backlog can outlast a window. |
| C3 | Headers hash claims, but not their signatures. | A voucher, a vote and a certificate each name one list of claims, and q members had checked true signatures before they vouched. The check needs no memory of earlier blocks. |
| C4 | No tip is stored without its claims. | Colluders could move everybody past a block, and keep its claims to themselves. A lost list must never be taken for an empty one. |
| C5 | The lookahead is under 128 blocks. | A list that is sent at its closing time reaches a block one lookahead later, so at least half of its window is left. |
