# Blocks in pieces

## The problem
A maker sent its whole block to every member. That is 31 MB at 120 members, 390 MB at 300 and 11 GB at 1,000. The schedule therefore assumed links of 170 Mbit/s for 300 members, and of 1,890 for 1,000.
Yet each member needs the block only once, which is under 0.3 Mbit/s at any size. Two limits on memory also multiplied by f: the messages that a seat may leave unfinished, and the blocks that wait for a check.

## What was built
[Rule 4](../docs/PROTOCOL.md#make) has the result. Each change gains this by itself (calculated, but for the memory).

| change | 300 members | 1,000 members |
| --- | --- | --- |
| Pieces: the most that one member sends for a block | 390 MB becomes 8 | 11 GB becomes 68 MB |
| Spares: what each member sends for a block that is on time | 4 MB becomes 1.4 on average | nothing, since making the block outlasts the spread |
| Batches: dealings that reach a maker at once | 4.3 MB becomes 0.75 | 48 MB becomes 0.75 |
| Paced rolls: how long a roll can hold the maker's share back | 115 ms becomes 10 | 1.3 s becomes 10 ms |
| Bounded memory: one real member's peak under the flood below | 813 MiB becomes 446 | 874 MiB, and not tried without |

In that flood, f stand-ins with real keys and links sent the largest blocks and pieces for two heights, in three classes at once, for 30 and 40 s. The member had no honest peer and no history.
Its link was set to 3 Gbit/s, so that it took in 1.8 and 4.8 GB. Each figure is from one run.

## Choices
**No root is signed or awaited.** The first design gave each member the root with its own piece, and kept relayed pieces aside until then. But q − f relays include an honest one,
so pieces that lead to one root prove that root. That needs no second store, and a member without a link to the maker gets the block too.

**Nobody checks that the pieces agree.** Cutting the rebuilt block again would show it. But a maker could always send members different blocks, and each checks only one from it.

**The coder is the library's Cheetah code.** These figures were measured on one core, for a block of 1.5 MB in 300 pieces. A test freezes the code's output, which is the same without assembly.

| code | cut | rebuild | tables |
| --- | --- | --- | --- |
| Leopard, which is the default above 256 pieces | 1.6 ms | 3.6 ms | 74 MiB, built in 185 ms |
| **Cheetah** | 1.6 ms | 0.7 ms | under 1 MiB |

**A member that lacks a block asks only its maker, for the whole.** If it asked the relays again, a faulty maker could make all repeat their pieces once a wave. Colluders can ask a maker too,
as they always could for a vouched block, and those answers rank below its own pieces and rolls. So under such a flood a member that has restarted gets the block slowly, and may have to wait for the next maker.

**Rolls are paced, and not cut.** A roll has 5 KB at 300 members, and its pieces would be 90,000 packets that are mostly Merkle paths. A faulty maker may also write eight rolls at once, which relays would multiply.
The only trouble with a roll was that it went ahead of shares. Paced, it takes 0.15 s at 300 members and 1.7 s at 1,000, in waves of 12 and 89 s.

**Unasked blocks are still read,** since protocol 1 sends them. Instead a link has room of its own for unfinished messages, which shrinks with n. The rest comes from one common room, where the peer that was asked last goes first.

## Whole or in pieces, at 120 members
120 real members ran on 32 cores, three times each way and in turn, with `tallylab bench --uplink none --members 120 --lookahead 176s --warmup 14s --mirrors 1 --rounds 15`.
That window holds one whole block in half of a block's rounds, so it doubles every difference.

| a member, a round | whole | every piece relayed |
| --- | --- | --- |
| CPU, ms | 32.9, 31.4, 32.9 | 35.2, 31.9, 32.2 |
| lag p99, ms | 14.8, 13.0, 12.7 | 13.4, 11.9, 15.4 |
| sent, KB | 33 | 66 |
| memory, MiB | 59 | 62 |

Twice the traffic is worse. So we added *spares*: a member that has the block before its own piece relays that only to those who ask.
The same window then sent 31 KB. That was one run, on six cores and with other savings of the same day, so it says nothing of CPU or lag.
So every size uses pieces, and whole blocks remain only as protocol 1.

Simply dropping the spare pieces would not do. Colluders could relay to all but one member, and so keep its token off every roll, by which it proves a lost record.

## Wrong guesses
- We first paced every roll. The attacker of `censors` then choked its own rolls with its flood, and the scenario failed for want of an attack. Short rolls stay on the fast lane.
- The simulation reported tokens for forged blocks. Its forger had given its true block to members that asked for the whole.

## What is left
Answers to questions for history still wait in memory for each asker. With every other row of [the sum](../docs/SECURITY.md#the-sum) at its worst too, 99 colluders could make a member hold about 3 GiB (calculated).
At 1,000 members those answers alone come to 2.8 GB. A common room for them needs a fair way to admit askers, which we have not built.

## The tuning of rules 3 to 7
[The protocol page](../docs/PROTOCOL.md#make) has the rules. None of this bears on safety.

**Waves (rule 3).** Each member times the waves for itself, and leaves out the time that it spends checking blocks (`agree.passTime`). For its own wave it counts only time in which it is linked to a quorum (`agree.mayMake`).
Once it has found a block valid, it puts the later waves off by one wave (`agree.waveStart`).

**Pieces (rule 4).** A maker asks for dealings no faster than they fit its downlink (`agree.askNextBatch`).

- The maker cuts the block into n Reed-Solomon *pieces*, each with its path to one Merkle root (`spread.Cut`). It sends each member its piece, or under
  [protocol 1](../docs/PROTOCOL.md#changing-the-protocol) the whole block, and repeats that once a wave until the member answers (`agree.sendBlock`).
- A member relays one piece for each maker to all: the earliest place first, and none before its place's wave (`agree.relayPieces`).
- Any q − f pieces with one root rebuild the block (`spread.Pile.Add`). The bytes count as sent by the maker, whether or not its pieces agree.
- A member that lacks the block half a wave after relaying, or may not relay, asks the maker for the whole (`agree.askMakers`).
- During a spreading (rule 6) of 30 hops or more, a member that has the block before its piece sends that only to those who ask.
  Whoever lacks the block ten hops before the end asks all (`agree.exchangeSpares`).

**Tokens (rule 6),** which `agree.drawToken` draws. Unless the height is late, the first maker *spreads* its sending over the first seconds [18 s], and a member notes the height only after those.

**Rolls (rule 7).** The wait between rolls doubles up to a wave, and a member signs only a few a wave for each maker (`agree.admitRoll`).
