# A chain for draws

## The problem

A claim may count only for a round that no earlier block has sealed. The beacon seals ten minutes ahead, so that 39 faulty members cannot make it miss a round, and so a result takes 11 minutes.
A keno ran three games behind.

## The options

| option | a result takes | why not |
| --- | --- | --- |
| Shorten the beacon's lookahead | over 150 s (calculated) | Each faulty proposer wastes 4.2 s, so less would break the promise of 5 s. |
| Let a claim count for a round that is sealed already | a few seconds | Colluders could have one block vouched with the claim and one without, and choose after the round. |
| **A second chain, with short blocks** | two blocks and a height at most | Chosen. It changes no rule of agreement, and its lateness costs the beacon nothing. |

A block of S seconds is begun at T, and is sealed by the next, at T + S + H, where H is what a height takes. A claim waits up to S for its block to begin. So the slowest result takes 2S + H, if nothing is missed.
An honest height takes 3.4 s, which allows S up to 14 s for a limit of 35 s. Under attack the mean H must stay below S, or the chain falls ever further behind. Blocks of 8 s had fallen behind with 39 members merely dead.
The preset has six timeouts for a block and two more for the lookahead. That is 12 and 16 s at 120 members, and grows with the committee.

## How a member knows that its chain is for draws

Such a chain must not spread a block out over a third of its span, which would add 4 s to every height.

- **A field in the genesis** would be a new format for three verifiers, though no proof depends on it.
- **"The lookahead is under two blocks"** was the first trial's rule. It also caught default beacons of 19 to 21 members, and cut the beacon's derived lookahead by 28 s, because the derivation runs on a stand-in value.
- **"The lookahead is exactly a block and two timeouts"** was chosen. No derived beacon has it, which a test checks for five periods and sizes up to the largest.
  The price is that a motion which changes the timeout must change the lookahead with it.

`change` would have refused any motion that adds a member to such a chain, since that makes a lookahead that is too short shorter still. It now lets a chain for draws stay one.

A look-up can wait for its stamp. The libraries turned out not to need that: a draw's round is the first of its block, so they look the ID up when that round arrives.

## Measurements

All are from `tallylab draws --preset draws --members 120 --mirrors 3 --regions`, on one virtual machine with 32 EPYC cores. That is 120 organisers and 1,000 draws a second, with 10,000 in every thirtieth second.

The first runs, on e8fc59e, were one each:

| members | for | result p50; p99 | the chain's lag p99 |
| --- | --- | --- | --- |
| healthy | 90 s | 49 s; 74 s | 172 ms |
| 39 play `just-in-time` | 200 s | 49 s; 82 s | 38 s |

We had expected the healthy run to be easy, since 30 organisers on 7 members had a p99 of 29 s. The chain was on time, so the claims of 120 organisers were missing their blocks.

## Why claims missed their blocks

There were two causes. Each change was tried by itself, in one run of 48 s with 120 organisers, 13 members and 3 mirrors, on two or three cores.

| | claims in successive blocks | result p50; p99 |
| --- | --- | --- |
| before | 115, 15, 115, 14, 114, 15 | 45 s; 65 s |
| mixed offers alone | 116, 16, 113, 69, 112, 17 | 42 s; 65 s |
| settling again alone | not counted | 27 s; 41 s |
| both | not counted | 23 s; 29 s |

**Settling again.** A seal tells a mirror that the next block is decided, before the mirror has that block's claims. Its pool looked for them at once, did not find them, and looked again only at the next height.
So 120 registered claims held the front of the 128 that it hands on. The pool now looks until it has them. We found the second cause first, and took it for the only one. The alternating counts showed otherwise.

**Mixed offers.** Members who share mirrors have equal pools, and all offered the same 32 claims. With 4 members and 2 mirrors, blocks held about 34. Now a member with more than it can offer keeps its
first line, and each line's first claim, in place, and draws the rest at random from the next 127. Shuffling only the lines would gain nothing, since all unlisted claims from one mirror share a line.
A larger offer would change a limit between members. The price is that a claim which only one crowded seat holds is no longer served strictly by age.

With both, and a stranger who filled every block, listed organisers had a p99 of 29 s and at worst 41 s, which is one block more.

At 120 members, on e7f600c, there was again one run each. In the first two, the virtual cores waited 253 and 546 s in all for their host.

| members | draws a second | for | result p50; p99 | a series' p99 | the chain's lag p99 |
| --- | --- | --- | --- | --- | --- |
| healthy | 1,000 | 90 s | 24.2 s; 29.3 s | 102 ms | 119 ms |
| 39 dead | 1,000 | 100 s | 33.3 s; 48.4 s | 13 s | 20 s |
| healthy | 100,000 | 24 s | 67 s; 112 s | | 405 ms |

All 2.4 million draws of the last run got their results, but far too late. The chain was on time. One process held every office and player, with a goroutine for each draw, and it has not been profiled.

## The longer runs

These are one run each, with `--warmup 22s`, on `037d511`. The healthy and the dead also had a trial change to leases, which draws do not use. The cores waited 26 to 43 s for their host.
No draw failed, and a player's client checked every receipt again.

| members | for | draws | result p50; p99; most | p99 by quarter of the run | a series' p99 | the chain's lag p50; most |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 10 min | 781,097 | 23.4; **29.2**; 29.5 s | 29.2 s in each | 111 ms | 78; 127 ms |
| 39 dead | 3 min | 232,992 | 27.7; **47.5**; 50.1 s | 34, 40, 49, 41 s | 11.6 s | 114 ms; 11.6 s |
| 39 play `just-in-time` | 4 min | 311,733 | 27.1; **48.4**; 63.2 s | 49, 49, 37, 49 s | 18.6 s | 123 ms; 18.6 s |

All three meet their limits of 35, 50 and 90 s. Under both faults the median round was on time, so the chain did not fall ever further behind.
But those runs had only 15 and 20 blocks. A longer one would meet longer rows of faulty proposers, and the dead have just 2.5 s to spare. A series is as late as its round, so it meets its 250 ms only in health.

In one run of `--flood 20 --for 90s`, a stranger filled every block. All 116,416 draws of the listed organisers got their results, with a p50 of 26.3 s, a p99 of 41.1 s and at most 53.4 s. The chain was at most 109 ms late.
So the flood cost one block at the p99, but **the slowest draws lost two, where one is allowed.** That happened in three of the run's four quarters.

## Why a flood cost two blocks

A mirror hands a claim to its first upstream and to one other. So with three mirrors, most seats hold about three of the 120 listed claims, with the stranger's behind them.
The maker took one claim from each seat in turn. A late seat often found that others had brought all three of its own, and so gave its place to the stranger, while listed claims still waited at seats that had had their turn.
Blocks thus left out one listed claim in eight. At 13 members, each seat holds too many for that to happen.

By our reading, the office made two blocks of that. A claim that is left out leaves it with two unstamped, so it skips a cut, and the batch that has waited can then be left out as well.
An eighth of an eighth is near the share of draws that lost two blocks, which was under 1%. We did not trace single claims.

| option | listed claims left out of 40 blocks | |
| --- | --- | --- |
| Seats take turns, as before. | 607 of 4,800 | |
| An office cuts with three unstamped. | not tried | Blocks held only 105 listed claims, so the backlog would grow. |
| A mirror hands listed claims to every upstream. | not tried | That is twenty times the requests, in the last second before a block. |
| A seat with listed claims offers no others. | not tried | A few listed organisers would shut all others out of blocks that are half empty. |
| **The maker takes the front of each offer, then its own listed organisers, and then the rest.** | **6** | Chosen. Each seat keeps its share, and the same blocks are valid. |

The counts are from `go test ./internal/registry -run AFloodTakes -v`, which deals claims out as mirrors do. The six lost their places to seats that held no listed claim, and whose share went to the stranger.
So a listed organiser still loses a block now and then, and would lose two if that struck it twice running. The rule helps only those whom the maker lists. An organiser whom just its own member lists keeps that seat's place, as before.
A flooder who is itself listed has not been timed.

The same run of `--flood 20 --for 90s` then gave all 117,468 draws their results, with a p50 of 24.1 s, a p99 of **29.2 s and at most 29.5 s**. No draw lost a block. That is one run, of eight blocks.

## The beacon beside it

Both chains had 120 members, on one virtual machine of 32 EPYC cores, and their rounds fell due at the same instants. `taskset` gave each its cores. The draws' share also ran their mirrors, offices and players.
Each row is one run of 30 rounds and 120 deliveries, so its p99 is about its slowest round. The two commands were started together, and the beacon alone had `--warmup 20s`.

    bin/tallylab bench --bin bin/tallyglass --uplink none --members 120 --lookahead 166s --mirrors 1 --rounds 30 --warmup 26s
    bin/tallylab draws --bin bin/tallyglass --preset draws --members 120 --mirrors 3 --regions --warmup 26s --for 60s

| the beacon's cores | the cores of 1,000 draws a second | the beacon's lag p50; p99 | the draws' p99 |
| --- | --- | --- | --- |
| 0-15 | no draws | 12.0; 14.8 ms | |
| 0-15 | 16-31 | 13.2; 15.5 ms | 29.2 s |
| 0-15 | 0-31 | 13.6; **26.0 ms** | 29.2 s |

On cores of its own the beacon's p99 rose by 0.7 ms, which one run cannot tell from noise. **On shared cores it is worse, by 11 ms,** so "no worse" needs separate cores.
The likely cause is that 240 members open their rounds at once. Starting the two chains a second apart might avoid that, and has not been tried.
