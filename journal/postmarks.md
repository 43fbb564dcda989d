# Postmarks

**Decision.** A quorum signs each batch of tickets just before they are sold. It needs no second beacon, no block and no file at any server.
[The protocol page](../docs/PROTOCOL.md#postmarks) has the rules. This entry is about the servers. Figures are measured (m), calculated (c) or only argued (a).

## The problem

A registered draw takes 7 minutes, or 23 s on [a chain for draws](chain-for-draws.md). The target is 10 s at p99, at 1,000 draws a second.
At 31 members in five regions, 16 of those 23 s are the wait for two blocks to begin, and the 35 hops need only 2.9 s (m, c).
A registered ticket needs 14 s however fast agreement gets, since an office allows its buyer 5 s and the format adds 9.

## The options

Times are of spikes at 31 members. CPU, bytes and storage are for 120 organisers.

| | A: shorter blocks | B: heights of claims alone | C: a threshold function | **D: postmarks** |
| --- | --- | --- | --- | --- |
| hops | 35 | 33 | 4 | 3 |
| p99 healthy, s | 16.1 (m) | 8 (a) | 0.5; tickets 7 (a) | 9.0 (m) |
| a third dead | 16.9 (m) | 9 (a) | as healthy | 9.1 (m) |
| a third colluding | falls behind (m) | over 20 (a) | as healthy | 9.1 (m) |
| a member's core | 9% (c) | 5% (a) | 14% (c) | 6% more (m) |
| its KB/s (c) | 100 | 150 | 35 | 14 |
| five years, TB (c) | 2.5 | 2.4 | 5.6 | 0 |
| proof beside the round's, bytes | 900 or more | 900 or more | 590 | 179 |

- **A** had blocks of 4 s, with the dead skipped. Colluders made a mean height take 5 s, and the office stopped selling.
- **B** changes the beacon's own agreement, and each faulty proposer still wastes 4.2 s. Its shortcut, binding a claim to the first unreleased round, is unsound: colluders keep the last signatures back, see the value, and choose. A model found that at every threshold.
- **C** works with our shares (m), but its secret must never open, which the argument for secrecy does not cover. Three lost disks beside 39 colluders give one ID two results.
- **D** leaves nothing to decide, since a ticket names its plan and its round. [The earlier stamps](stamps.md) died of notes that had to outlive disks and handovers. Here lost memory changes no result.

D's spike took 9.1 s at 120 members and 5 organisers on five shared cores, healthy or with 39 dead. With 39 colluding it took 10.8, 19.5 and 9.6 s (m). It had no quotas, and met no flood.

**The goal of 5 s is out of reach.** A ticket waits up to 2 s for its cut, and its buyer must have it 4 s before the round. That is 6 s with a postmark that takes no time. The cut at 7 s gives 9.

## The roofline

`go test ./internal/member/postmark -bench Costs -cpu 1`, on one core of a shared AMD EPYC, among 120 members:

| work | ms (m) | a member's, for 120 slips a round (c) |
| --- | --- | --- |
| signing a slip | 0.56 | 67 ms, or 3.3% of a core |
| sponsoring one: 81 square roots, and one check | 2.9 | 2.9 ms |
| finding 1 wrong signer; 39 | 92; 144 | once in ten minutes |
| checking a postmark, at a mirror, office or buyer | 1.8 | |

A member also sends and receives 238 messages a round. Of a signature, 0.25 ms is the product in constant time, 0.17 that library's test of the subgroup, 0.08 the hash and 0.07 the organiser's signature (m, by profile).
A product in variable time would bring it to about 0.22 (c), so we are at 2.5 times the limit. But strangers choose the points, and the key also certifies blocks. We kept constant time.

| way to batch | verdict |
| --- | --- |
| Many slips in one message, and their signatures in one answer. | Built. It matters in small committees. At 120 a sponsor mostly has one slip. |
| Whoever brings a slip again joins the try under way, or gets its result. A signer keeps its signature. | Built. A second sponsor costs messages, and no arithmetic at the signers. |
| One search for liars serves all the slips that wait. | Built. Otherwise 16 slips would cost 2.3 s (c). |
| One signature on the root of a sponsor's slips. | Not built. It gains only with few sponsors, and a crook who shows members different slips would spoil everybody's postmark. |
| Each member signs a root of all that it accepts. | Not built. The messages differ, so a check takes 82 pairings and 81 paths. |

## What changed from the design, and why

- **Early shares count.** The design asked only whether a member's share had left. With a clock that is set back, a member would then sign after its masked share had. The model finds the harm with one such member among four.
- **Strangers get 4 of a sponsor's 16 slips.** With all 16, a flood through 120 honest sponsors would cost each member 1.07 s of signing a round. It now costs 0.27 s (c). Signers hold each sponsor to that, for keys too, since a sponsor cannot know which keys are new to them.
- **The sponsor says who is listed,** since signers have other lists. Colluders call everything listed, so signers hear first the sponsor that has cost them least.
- **No key makes way for another.** An organiser could otherwise have its own numbers forgotten. The price is that a long flood shuts new unlisted keys out.
- **A mirror's own member comes first or second, and not third.** Only it lists the same organisers, and a third try begins at 1.4 of an office's 2 s.
- **Strikes replace ten minutes at the back.** A timer would bring 39 silent sponsors back together, and an honest one is sometimes full. A sponsor is struck only for a slip that another got postmarked, or a stranger's bad slips could strike them all.
- **A refusal names no next number.** A restored office would like one. But a liar's would use up the key, and a signed slip for each key does not fit a member's memory.

## Wrong guesses

- **Two queues at the signer seemed enough for listed slips.** The first run of `bad-postmarks` lost 23 of 64, with 7 members on two full cores. A sponsor signed its own slips under a lock, so each listed one waited behind the whole flood.
  It also summed all that was ready before it read more answers. With both mended it lost none on full cores, and the slowest took 1.67 s. The two were not timed singly.
- **Liars were left out as their signatures came.** One that was already in another slip's sum was then searched for again. A test that counts searches found it.
- **The desk seemed to bound a flood upstream.** But 480 slips at once would take all 256 connections of a member's reserved port, where its mirror waits for rounds. A mirror now has 48 of each kind at an upstream.

## Results

[Later runs](postmarks-in-five-regions.md) were longer, and on 40 machines.
These are at 120 members and 10 mirrors on one machine of 32 AMD EPYC cores, with five regions imitated between the members (m).
120 real offices sold 1,000 tickets a second for 24 s, from a cold start. A buyer's own client accepted each ticket and verified its result. Each row is one run.

    tallylab bench --members 120 --uplink none --regions --lookahead 166s --warmup 16s --mirrors 10 --rounds 12 FLAGS

| flags | order to result: p50, p99, max, s | to the ticket, p99, s | slips missed | lag at clients: p50, p99, ms | a member's CPU a round, ms | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| none | | | | 49.6, 53.4 | 39 | 9% |
| `--tickets 1000` | 8.05, 9.03, 9.06 | 2.66 | 0 of 1,540 | 47.4, 55.2 | 166 | 37% |
| and `--attack wrong-postmarks` | 8.05, 9.04, 9.07 | 2.94 | 0 of 1,544 | 53.5, 66.2 | 195 | 42% |
| and `--slip-flood 400` | 8.03, 9.03, 9.07 | 3.32 | 0 of 1,536 | 47.3, 56.9 | 410 | 85% |

- The lag's p99 rose by 3% with tickets and by 7% with the flood, but 12 rounds are too few to tell that from noise. The colluders also send no shares, and that row has no run without tickets beside it.
- The 39 colluders sign wrongly, and keep mirrors waiting as sponsors. 39 dead were not run at this size.
- Only the second row had a block agreed in its window, which its CPU includes. So long runs must still show what votes do to slips, which is the likely cause of the spike's 19.5 s (a).
- A member used about 126 ms more a round, where the arithmetic needs 70. The rest is messages, their imitated distance, and that block.
- The stranger got 643 postmarks for 6,815 slips. With nearly four members to a core, signers probably reached its slips after their sponsors had given up (a).
  Work is timed by the wall, so such a flood could in time use up an honest sponsor's account. Since these runs, unlisted slips are dropped before that.

The simulation found nothing in the rules, and finds each of three planted flaws within nine schedules. The model catches seven weakened rules, and confirms both stated limits at 4 to 6 members.

## What an attack found

- **Slips wandered among mirrors.** All runs above gave mirrors only members as upstreams, but the guide gives them one member and 78 mirrors. Each mirror then began with another mirror, until the walk met itself.
  Among 8 operators on a fake clock, one unlisted slip took 0.7 s and the room of up to six sponsors (m). Among 120 it would take about 14, so 480 places would hold 35 slips (c).
  A pinned upstream is now asked first, and a prompt refusal never costs it that place. The runs at 120 members are from before this change.
- **A mirror or relay with no pin believed its first upstream** that a slip's numbers were used, so one liar could stop its listed offices. It now takes that from the pin, or from all that it has asked.
- **Real members of e9cccf82 and 94e6d0d6** ran beside five new ones, with an old mirror and a flood. All 128 slips had their postmarks within 1.01 s, and a block that needed both old members was agreed (m).
- Reading found no way to a signature after a share has left, none to use one under another tag, and none to use up another's numbers.
- Two runs of `bad-postmarks` after these changes failed, at a load average of 125 on 8 cores. In one, round 1 was 4.5 s late before any slip was sent. In the other, 19 of 64 slips were late beside the flood.
  One comparison on two quieter cores then passed before the changes and after, with slowest slips of 1.54 and 1.28 s (m). The queue of scenarios now sets four cores aside for it.

## What is left

- Under overload, offices and mirrors ask second sponsors, which adds work. With 7 members, 3 mirrors and the load on two full cores, 865 of 1,289 slips missed (m).
- Colluders see every slip, and can send it again to each sponsor that lists its organiser. So only 12 listed organisers are sure of room at one member.
- A flood takes 48 connections from each mirror to its member, whose reserved port has 256. So five mirrors of one member can leave none for listed slips (c).
- A relay lists nobody, and unlisted slips do not take turns by network.

## Rules K4 and K5 in full
- **K4. Quotas.** Signers allow each sponsor 16 slips a round and 1,024 keys. Of those, 4 and 768 may be of organisers whom its operator has not listed. A committee under 120 has the same totals (`postmark.Quotas`).
  Listed slips go first, and all this work waits from 125 ms before a due time until 250 ms after it.
- **K5. Mirrors and relays** ask up to five upstreams, the next after a refusal or 0.7 s. A listed slip goes first to their first upstream. Any other goes there first if that is pinned and second if not, but later after a silence.
  The rest are drawn by lot, and each failure lowers an upstream's chance (`mirror.mirror.sponsorsFor`). A server tries one slip three times at most, and makes 480 tries a round for the unlisted (`slips.Desk`).
