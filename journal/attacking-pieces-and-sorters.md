# Attacking pieces, sorters, switches and addresses

A reviewer who had written none of them read these changes as f colluders would, and tried them on the product's own machines with mock networks.
Nothing gave a round two values, or showed or steered one, without the keys of a retired quorum. No attack was played on real processes, or at 120 members.

## What broke

| attack | what it gained | now | test |
| --- | --- | --- | --- |
| Members disagree on the protocol: a maker sends pieces, and the rest take the height for protocol 1 | No block in 100 waves. A member asked for the whole block only after relaying, which it never did. | It asks all the same. | `TestAMemberThatRelaysNothingStillGetsTheBlock` |
| One colluder denies protocol 2 before a chain's first switch | It chose what each member sent, and so could bring about that halt. Or it founded the chain on whole blocks, for which a large committee's schedule has no time. | It takes f + 1. | `TestANewChainBeginsOnAnOlderProtocolOnlyIfAnHonestMemberAsks` |
| A thief moves the seats whose keys it has, and others collude after the renewal | Together they had f + 1 says. With a retired quorum's keys, a sleeper took a forged handover. | See below. | `TestSeatsThatThievesHaveMovedDoNotAddUp` |
| Thieves move f more seats after each renewal, within 20 minutes | Too few are left for a hearing, and only a hearing could drop their addresses. An owner that had restarted did not even claim its seat back. | It does, and the listed address needs only the probe. | `TestARenewalWinsTheListedAddressBackWithoutAHearing` |
| A former sorter repeats the letters of an earlier height | They used up their writers' allowance, so its group went around honest sorters at every height. | Only this height's letters count. | `TestLettersOfAnEarlierHeightDoNotCloseThePost` |

## Why hearings leave f learned addresses out

[Learned addresses](learning-addresses.md) let node keys move a seat's say. That broke two claims: that a thief is out after the renewal (P62), and that keys stolen from different committees do not add up.

| option | why not |
| --- | --- |
| An address lapses at the handover | A sleeper does not see the handover. |
| The old address can veto a move | The attacker may drop traffic, and a dead machine cannot consent. |
| Learned addresses count only by the clock | A restart after a long halt would again wait for an edit, and a frozen machine would be fooled. |
| **Count those that one committee's keys have signed for, less f** | It was chosen. |

At most 39 of one committee's keys are stolen while it is in office, and at most 39 machines are hostile now. So 79 answers include an honest one, and the rest of a quorum is 80.
Forty answers from listed addresses still suffice, so a network in which few have moved notices nothing.

The other weakness that the addresses' author named breaks no claim. Whoever fools one hearing keeps that member, but it already had the 40 says with which it can have the member's keys erased. A fooled `restore` adopts nothing, since that takes a hearing.

## The odds of the lookahead

We took the exact chance of each run of faulty makers and proposers, gave every height its `slowestHeight`, and carried delays from one height to the next as in a queue.
This is the chance, for each height, that the sealed rounds run out under the default settings (all calculated).

| members | lookahead | chance | if colluding sorters also fail one honest turn |
| --- | --- | --- | --- |
| 31 | 2 min 18 s | 2^-73 | It has no sorters. |
| 120 | 6 min 22 s | 2^-118 | 2^-100 |
| 300 | 8 min 42 s | 2^-92 | 2^-88 |
| 500 | 12 min 2 s | 2^-87 | 2^-83 |
| 1,000 | 23 min 40 s | 2^-47 | 2^-41 |
| 1,000, with [the slack that this led to](shorter-lookahead.md) | 26 min | 2^-56 | 2^-48 |

At 1,000 members that was 2^-22 in five years, and is now 2^-29. It is more than the 2^-57 of one overlong run. Waves are so long there that a few middling heights add up. It would cost a gap, and no value.
Settings like those that a16f3d4 gave 120 and 300 members still have no shortfall. At every size and at seven periods, a default epoch has at most q − f rounds, and the reserve holds no cue back.

## What held

- **Votes** (read). The engine verifies every signature that the batch has not passed byte for byte, and both follow ZIP 215. Votes that wait unverified can only make a member precommit nothing, in their own senders' names.
  A repeated answer to an intent states only what stays true.
- **Pieces** (tried). For every size from 4 to 1,024, six choices of q − f pieces rebuilt the message. By reading, f relays cannot make up a version, and each maker gets one piece relayed.
- **Points** (tried). The new ladder panics at a point that is off the curve. Of 1,195 crafted encodings in G2, among them those whose y² is real or imaginary, none decoded to one. Points of order 3 are refused.
- **Parsing and switches** (read). Padding is dropped before a message is kept, and votes are signed field by field. A switch needs q assents for its height.
- **Pauses** (read). Epoch work stands still for at most 3/16 of a period, or while a backlog is opened, and never once its height is urgent.
- **The contracts, and `verify` of an export** (read only). Nothing was found beyond the limits that their pages state.

## What is left

- In a committee of 3f + 1, the rest of a quorum is only 2f, so the first fix left out f − 1 there. That let thieves add up again, at 4, 7, 100 or 1,000 members.
  It now leaves out f at every size. With f down and f of the rest moved, such a member that restarts waits for another or for an edit, as it did before addresses were learned.
- A large committee whose operators choose protocol 1 is not covered. By reading, colluders who fill the common room for unfinished messages could also have the links closed that carry whole blocks.
