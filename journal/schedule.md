# Blocks of a fixed size, and a proposer order that colluders cannot crowd

*Version 2 replaced this order and these timeouts. See [taking the block out of consensus](vouched-headers.md).*

## The problem
The 5-second promise rests on a buffer of sealed rounds. The first design made it 26 minutes deep, for two
reasons.

- CometBFT moves the first proposer on by one member a height. 39 adjacent colluders therefore waste 39
  turns, then 38, then 37: 741 in all. Every height had to be budgeted at H, the time that the worst one takes.
- A block could hold any number of epochs. To stop thin blocks it needed a rule based on block time, which
  is one block old. That rule had already deadlocked once on paper.

A deep buffer is not free. It must be filled before round 1 and after every outage, and values are fixed for
longer before they are public.

## Options
All figures here are calculated, for 120 members.

| option | worst three heights | cap | lookahead |
| --- | --- | --- | --- |
| one step a height, blocks of any size (the first design) | 117 turns | 8 | 26 min |
| a random order for each height | 117 turns: the faulty set can be chosen after the order | 8 | 26 min |
| skip proposers that look dead | no bound: colluders look alive | 8 | 26 min |
| **f steps a height, exactly `cap` epochs a block** | **42 turns** | **3** | **11.2 min** |

## The argument
Height h gives its turns to members (h − 1)·f, (h − 1)·f + 1, and so on. It ends at the first honest one, so
it wastes at most f turns, all within the f members that it starts on. Since 3f < n, three heights in a row
start on three disjoint groups. A faulty member can waste a turn in only one of them. So three heights take
at most f + 3 turns, which is H and two turns.

Let W be the time that a block's rounds cover. The cap is the least for which 3W is 1.3 times that, so delays
never pile up, and no height ends more than H after its scheduled start. A block is sealed by the next, which
starts W later. So the lookahead is W + 1.3H. With a 3.8 s propose timeout H is 380 s and W is 180 s.

With a fixed size, a block's validity needs no clock at all, and heights map to epochs by arithmetic. The
clock only says when a member starts to vote.

## What it does not cover
Like the first design, it assumes that the faulty set stays put for a few heights. Somebody who can knock out
each proposer in turn stalls any schedule that is known ahead.

Blocks are clamped at 8 MB. With B = 1 at 120 members, or periods far under 2 s, the needed cap does not fit
or never keeps up. `genesis` and `node` then warn that the 5-second promise is not covered.

## Checks, and a wrong guess
`internal/schedule` tries faulty sets against the derived figures, and shows that less runs dry, as does the
one-step order. Another test holds CometBFT's own choice of proposer to ours.

The first idea was a step of f + 1. At 120 members that gives the same three members every first turn, and at
n = 3f + 1 the groups overlap. A step of f has neither fault.
