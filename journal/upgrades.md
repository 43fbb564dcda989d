# Upgrades without a halt

## The problem
Members of two wire versions refused each other. Upgrading 120 in turn would have halted the beacon from the 40th to the 81st, so the
guide asked all operators to stop in one agreed minute. The wire version had reached 14, and sending blocks as pieces would have raised it again.
[The protocol page](../docs/PROTOCOL.md#changing-the-protocol) has the rules that came of this.

One decision made the rest small: **a protocol governs only what a member sends.** A member takes in whatever it understands, and nothing is valid under one
protocol and invalid under another. A member that is wrong about the protocol can therefore cost time, but cannot fork anything, and the switch needs none of the care of a signing record.
The price is that this mechanism cannot change which blocks are valid. A member can learn of a switch a second late, and such a change would need more.

## When to switch
| option | what 39 colluders can do | verdict |
| --- | --- | --- |
| Once 81 say that they are ready | They say so beside 42 honest members, and fall silent. Only 42 then speak the protocol. | Halts with 39 faults. |
| Once 101, or any number under 120 | The same. One honest member left behind is enough, since 120 − 39 is exactly a quorum. | Halts. |
| Once all *linked* members are ready | They wait until an old member restarts, and claim the protocol then. | Halts when that member is back. |
| At 81, and fall back when a height stalls | The timer must outlast the worst height, 4¼ minutes, so the fallback must stick. They can then keep it stuck by denying the protocol. | A second timer, and not sound either. |
| At 81, and send the old form to whoever asks | They all ask. That is a third of the bytes which pieces are meant to save, for ever. | Defeats the change. |
| Once all are ready, but for those whom the operators name | They can make 81 operators add one setting. | Built. |

The setting takes names, and is no plain "go ahead". Operators would set such a flag as they upgraded, and the 42nd to do so would have given the colluders the first row.

## How to agree on it
If each member judged a proposed switch by its own view, colluders could tell the maker one thing and the others another, and fail every honest block. So members sign *assents*,
a switch is valid with 81 of them, and a maker that has fewer goes on without. Assents travel in the offers of claims, for which a maker waits anyway. They cost nothing except at the heights where
a switch is possible: one BLS signature a member, and 64 more bytes in the value at 120 members.

| where the switch is kept | why not |
| --- | --- |
| A field of the header, or of a motion | Released clients and mirrors refuse either. |
| An unsigned claim in every block, like a notice | It takes one of 128 places and 192 bytes a block for ever, and shows in readers' stamps. |
| Such a claim in one block | A member with an empty disk would have to search five years for it. |
| A certificate that is passed around by itself | Colluders can complete one in secret, and show it months later, after somebody has gone back. |
| The decided value, with heartbeats for those that missed it | Built. The chain does not record it, so after a loss of every key folder's `pending` the members agree again. |

A new chain cannot wait for everybody, since 300 members need pieces from the first block, with 99 dead. Nor can the genesis name a protocol, since released clients parse it strictly.
So a chain is founded on what all but f of those that are heard allow, but on nothing newer than every release speaks.

## Wrong guesses
- **Learning from f + 1 looked complete.** But thieves of retired keys can hold a whole agreement with a member that has slept, and it would have kept their switch for ever. So 2f + 1 can refute one.
  As first written, that rule outranked the other: when 40 knew of a switch and 79 did not, nobody learned it. A unit test found that.
- **Ignoring bytes at the end of a message looked free.** A parsed message refers to the bytes that it came in, so a small one that a member keeps would have held all its padding in memory.
  `wire.Parse` now copies such a message.
- **Assents first waited only for those with seats.** Colluders could have timed the switch for just before a newcomer's handover.

## What is left open
- A member that goes back during the very height of the switch is behind, as is a newcomer whose motion comes after it with too old a release. Each says so, and counts as a fault until it upgrades.
- Colluders and one honest member that is held back can have a chain founded on protocol 1. The operators must then name them. [At first](attacking-pieces-and-sorters.md) one colluder was enough.
- A release that no longer speaks the protocol in force says so, but does not refuse to start. No release has dropped one yet.

## Checks
The model has 7,232 states, and finds harm under each of eight weakened rules. The simulation passed 110 schedules of `TestUpgrades`, half of them with handovers, and finds the third row
of the first table, planted as a flaw, in its first schedule.

The scenario `upgrade` has 7 real members under load. Its longest gap was 2.01 s, and its worst lag 0.03 s at a mirror. Before blocks travelled in pieces it failed, as it should, for want of any.

**Two real programs.** That scenario only limits one program, so we also ran 7 members and 2 mirrors by hand on two. The old one was commit `1eef74be`, which cannot relay or rebuild a piece,
with `version.Newest` set to 1. The new one was `d3e4c215`. Readers, an organiser of draws and a `watch` of `a16f3d4` ran throughout.

| step | what happened |
| --- | --- |
| Six upgrade in turn, and one of them goes back | `status` named both that the switch waited for, at an old member too. |
| That one upgrades again, and two upgraded members are killed | Blocks went on, and each needed the old member. |
| The last upgrades | All knew of protocol 2 after 20 s, with the next block. |
| One goes back after the switch | It showed as `outdated`, logged why, and went on voting and serving. |
| Five set `max-protocol = 1` | The switch was undone. |
| The old one dies, and five name it in `switch-without` | The switch came again. The dead one then learned of it on an empty disk. |

Over 163 rounds the longest gap was 2.01 s. None of 56,587 answers differed, and four folders passed `audit`.

## The last stop
Commit `a16f3d4` refuses every other wire version, so leaving it takes one stop. We ran its devnet with 120 real members on 32 cores, stopped that after round 5, and started `108f5815` on the same folders.

| seconds, in three runs | first | second | third |
| --- | --- | --- | --- |
| stopping | 0.4 | 0.6 | 0.3 |
| from the start until a new round is at the mirror | 3.2 | 3.5 | 2.3 |
| until all are `ok` | 4.3 | 4.2 | 3.3 |
| until protocol 2 is agreed, with the next block that was due | 24.5 | 24.8 | 23.1 |

The old rounds were unchanged, and both releases' `audit` passed. A try on 3 cores told nothing, since the old release never opened a round there.

At 6 and 7 members we also stopped in the midst of a vote, and with three handovers, four draws and a waiting renewal. Both chains went on whole, and an old `watch` missed no round.
Some receipts that were made again had other bytes. Those that we compared differed only in a certificate of which servers may hold any.

## Rules U1 to U5 in full
- **U1. Announcing.** A member's heartbeats tell the protocols that its release speaks, the last switch that it knows of, and its *limit*, which is its newest protocol unless its operator has set a lower one. That counts only while the link lasts.
  A member ignores kinds of message that it does not know, and whatever follows the last field that it knows (`wire.Parse`). The sender's account pays for those bytes.
- **U2. Assenting.** A member *assents* to a newer protocol if that is within the limit of every member, but for those that its operator has named (`upgrade.Tracker.Assent`).
  It waits in the same way for the newcomers of a motion that has been handed in.
  It assents to an older one only by its own limit. It signs `Hash("assent", chain ‖ committee's hash ‖ u64(height) ‖ u8(protocol))` with its certificate key, under the tag `assent`, and sends that with its offer (rule C1).
- **U3. Switching.** A maker that has q assents like its own appends a *switch* to its value: the protocol in one byte, and their sum (`agree.checkSwitch`). It never waits for them. If that value is decided, the protocol is in force from the next height,
  in later committees too. A member saves the switch before it signs the block's headers (`agree.height.saveSwitch`). No header hashes it, so readers see nothing of it.
- **U4. Learning.** A member that has missed or lost a switch takes it from f + 1 peers, once it holds that block. It gives one up if 2f + 1 peers that hold its block name another (`upgrade.Tracker.learn`).
  If more than f of those have missed it, the member also assents to it again.
- **U5. Founding.** A member that knows of no switch, and has heard a quorum, sends and assents to the newest protocol that it and all but f of those allow, up to 2 (`upgrade.Tracker.founding`).
  If it started with blocks and no peer knows of a switch either, it only sends that protocol, since the release that began the chain could not finish a vote on a switch.

So unless operators leave it out, an honest member is behind at a switch only if it went back during that very height, joined by a later motion, or was held back at the founding.
