# Claims with parts: series, batches and tickets

A block has 128 places, so the beacon registered two draws a second, and a chain for draws ten. Studios need thousands, and a keno needed three commands a game.
A claim may now have parts. [The registry's page](../docs/REGISTRY.md#7-claims-with-parts) has the formats. No rule of agreement changed.

## When a ticket exists

| option | the ticket leaves after | why it lost or won |
| --- | --- | --- |
| The ID fixes the tree's root | the cut: 0 to 12 s, and longer when blocks are full (calculated) | It needs no signature, but no sale can wait so long. |
| The ID fixes one closing second for the batch | one write | A batch must then be cut before that second, even when no block has room. |
| **Each leaf has its own closing second** | one write | A batch can stay open for as long as the chain needs. |

The first design had the count of parts in the numbers, where the ID fixes it. Nobody knows that count at the first sale, so a batch's count is beside its root.
It also counted a series' step in rounds. In seconds, a buyer can check the closing second with no genesis, and one rule gives the round of both kinds.

A code holds 160 bits of its leaf. With only an ID and a position, an organiser could put any plan there, such as a die with one face. That makes a batch's code 113 characters long, and a series' 77.

A part is not an ordinary registered plan, though that would have given it proofs of entry for nothing. Such a plan could also be registered alone, and its hash would then have two valid results.

## When to cut

A block's claims are asked for once, as it is begun, and its draws all get its first round. So an earlier cut gains nothing, and costs a place.

| rule | claims a block from 120 organisers (calculated) | adds to a result |
| --- | --- | --- |
| every second | 1,440 | a backlog without end |
| when the last claim has its stamp | 60, since a stamp takes two blocks | 12 s for half of the draws |
| 1 s before each block | 120, but colluding makers may empty a third of the blocks, which leaves 85 places | 1 s, and under attack a backlog without end |
| **the same, unless two claims await their stamps** | at most 120, with at most 240 waiting | 1 s |

A checker looks an ID up when a block's first round arrives on its stream. No draw can come sooner, so it needs no held request. `Client.Register` alone polls every 3 s, which would add 1.5 s on average (calculated).

## A crooked organiser

Each of these is in `docs/vectors/tickets.json`.

| it tries | what stops it |
| --- | --- |
| to send the claim again, or with another tree | The first claim counts, and was fixed before its round could be known. Tickets outside it are withheld. |
| to see the round, and register afterwards | A late batch gets a new secret round. A late part of a series is void, and no buyer's program accepts it. |
| one plan in two batches | Those are two codes, and the checker takes the code from its user. |
| two leaves for a position, at two depths | The count fixes the depth. |
| to keep a winner's path | The seed needs no path, so the ticket shows its result and the signature. |
| a senseless claim, a short tree or no claim | All are withheld, and never void. |
| to sell a known loser, perhaps with a later second printed on it | The buyer's clock, and the second is bound by the leaf or the timetable. |
| an ID whose window is years away, so that it stays pending | Such a code is invalid. The first version missed this. |

It can still sell one ticket to two buyers unless the title names its buyer, and it can refuse to pay. A player who has only a code, and not the signed ticket, cannot prove who gave it out.
An ordinary ID names no chain, so a checker that is given one chain can only say that it is void there.

## Measured

One run each, on three cores that also ran the chain: 4 members and 2 mirrors, with blocks of 12 s and a lookahead of 16 s. Draws came on a schedule, from organisers whose sizes fell as 1/rank.

| load | ticket, median and p99 | result, median and p99 | a series' result after its round, worst |
| --- | --- | --- | --- |
| 10,000 a second for 36 s, 10 organisers | 4 ms, 604 ms | 23.6 s, 29.6 s | 15 ms |
| 1,000 a second for 60 s, 120 organisers | 1 ms, 99 ms | **94 s, 145 s** | 123 ms |

The second run was a surprise. Blocks held about 34 claims, and not 120. [The chain's entry](chain-for-draws.md#why-claims-missed-their-blocks) has the two causes, and the figures once they were mended.

| step | Go | TypeScript |
| --- | --- | --- |
| add a plan, and its share of the tree | 3.3 µs | |
| sign its ticket | 27 µs | 103 µs for all of `submit` |
| its path and verified result | 7.5 µs | 343 µs |
| a buyer's check | 108 µs, and 74 before it tested the key's order | 3.3 ms |

The command registered a million plans in 48 s and 1.2 GiB, with the wait for its block, and wrote their receipts in 20 s. One receipt has 1.9 KB, and is checked in under 0.1 s.
Finding it among the million takes 15 s. A receipt that embeds the genesis has 200 KB at 120 members.
