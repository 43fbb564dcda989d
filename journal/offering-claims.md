# How claims reach a block, and where they are kept

A block's maker goes on with the first 81 dealings, so it would never hear the claims of the farthest members. Every member now
answers it at once with an offer, even an empty one, and the maker waits until all have, or for two hops. A full list costs 33 KB a
block, 0.4 s a wave and one more round of lookahead, and claims take 2 to 15 GB of disk a year.

[The protocol page](../docs/PROTOCOL.md#registering-draws) has the rules, and [another entry](registering-in-blocks.md) says why draws are in blocks at all.

## How long a maker waits

| rule | a healthy height waits | a late height hears | |
| --- | --- | --- | --- |
| Never wait. | nothing | the 81 nearest members | A far member's claims wait for a block of its own. One such member in nine has none in 256 blocks (calculated). |
| Wait two hops, unless the height is late. | 0.4 s | the 81 nearest members | This was the first design. A backlog makes every height late, and can be longer than a window. |
| Always wait two hops. | 0.4 s | all | It would slow a backlog, whose blocks take only 0.34 s each at 4 members (measured). |
| **Wait until all linked members have answered, or for two hops.** | one trip each way | all | It was chosen. It needs empty offers, of 13 bytes each, and has no special case. |

A member that is linked and silent makes each maker wait the full time. A wave allows for that already, since the dealings need the same two trips.

## What a full list costs

These are for 120 members. Times are of one core of an AMD EPYC, in three runs of `go test ./internal/member/agree -run - -bench Claims -cpu 1`.

| | empty | full |
| --- | --- | --- |
| a block (measured) | 257,779 B | 290,547 B |
| checking it (measured) | 112 to 116 ms | 112 to 129 ms |
| choosing the claims from 120 full offers, 39 of them forged (measured) | | 10 to 11 ms |
| the offers that a maker receives (calculated) | 1.5 KB | 976 KB |
| disk, a block | 4 KiB, for up to 21 claims | 28 KiB |
| disk, a year (calculated) | 2.2 GB | 15.1 GB |

The waves must allow for a full list, since anybody can fill one. A wave grew from 5.8 to 6.2 s, and the default lookahead from 286 rounds to 287.
Committees of 239 to 273 members then no longer kept up with their worst heights. So the uplink that the schedule assumes now grows
from 230 members on, and not from 240, which asks 108 Mbit/s of 240 members in place of 100.

## Where they are kept

The store finds a record by arithmetic, and a block's claims take from 32 bytes to 24 KB. A log with an index would have been a
second kind of table, with its own recovery. So each height has a slot with room for a full block, and only the sectors that are in use are written.
The store's tests of power cuts and damage then covered claims almost as they were. The price is sparse files, which a careless copy fills.
A fifth table would have slowed the scrub of the others, so it now reads 5 MiB a second and not 4.

An empty block has a record too, which is the 2.2 GB. Without one, the store could not tell an empty block from a lost record unless it read two seals.

## The pool's rules, in full

No checker needs these, so [the registry's page](../docs/REGISTRY.md#6-how-a-claim-reaches-a-block) has only their outcome.

Every member and mirror has a **pool** in memory, which holds up to 1,024 claims. A pool refuses a claim
whose ID is taken, or whose window is over or more than two blocks away. A member without a seat refuses every claim, as does a retired mirror.

A pool has a line of claims for each organiser listed with `--organiser`, and one for each network that other claims come from. Listed lines are served first, and lines of one
kind take turns. When the pool is full, the longest line makes room. A claim that is sent again from a network with a shorter wait moves to that line.

For each block, a mirror hands its first 128 claims to two upstreams each, from among those that have given it one of the last three rounds.
One is the first of those, and the other changes from block to block. A claim that two blocks have left out goes to all of them, up to 32 claims for each block.

A member [offers 32 to the maker of the block](../docs/PROTOCOL.md#registering-draws), who takes the front of each offer, then its own listed organisers, and then the rest.
If more are waiting, its first claim stays first and it draws the others at random, listed ones before the rest. So claims may be registered out of order.

So whenever an honest member makes a block, each of 120 seats gets at least one place in it, and an honest seat gives that place to a listed
organiser. Keys cost nothing, so three claims a second can fill every block, and an organiser whom nobody has listed can then be crowded out.

## A wrong guess

A pool refuses a claim whose window is more than two blocks off. So I expected that after a long halt, the backlog would run through the whole window before
its organiser tried again, and meant to give the pool a clock. But 4 members took 88 s for 256 blocks of a backlog (measured once, with the default settings).
A client that is refused tries again every quarter of a block, which there is 5 s. So the pool has no clock.

## Rule C2 in full
The *spreading* is the first maker's [slow sending of its block](blocks-in-pieces.md#the-tuning-of-rules-3-to-7).

- **C2. Choosing.** Once its dealer sets are mixed, the maker waits until every member that it is linked to has made an offer. It waits at most two hops from when it asked,
  or half the time of rule 6's spreading if that is less (`agree.awaitsOffers`). It does so even if the height is late.
  It then takes one claim from each seat in turn, by the height's order, until it has 128, or 127 beside a notice. It takes first the front of each offer, up to an equal share of the block,
  then the claims of the organisers whom it lists, and then any. It stops hearing a seat at its first bad claim (`registry.Select`).
