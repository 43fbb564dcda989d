# Tiles: history as files, and many openings in one check

## The problem

A past round cost a request of 1.4 KB, a share of a seal, and two pairings. A TypeScript program that asked for 1,000 waited 7 s ([H9](bugs/H9-burst-outruns-one-thread.md)).
Ranges existed, but each reader chose its own bounds, so caches shared nothing, and a folder of files could not serve them.

## The unit

[The specification](../docs/SPEC.md#tiles) has the format. These figures are calculated for 120 members.

| unit | requests and signatures for 1,000 rounds | files in five years | verdict |
| --- | --- | --- | --- |
| An epoch, as first designed | 34, or 1,000 on a devnet | 2.6 million | A devnet's epoch is one round, and an epoch alone has no seal if a block has several. |
| Exactly 128 rounds | 9 | 620,000 | It cuts epochs, whose Merkle roots need all their V. |
| **The fewest whole blocks with 120 rounds** | 9 or 10 | 660,000 | Chosen. It is 19,075 B, or 159 B a round. |
| The same with 1,000 | 1 or 2 | 77,000 | The last 34 minutes would have no tile, and one round would cost 160 KB. |

**One signature serves a tile,** since each header hashes all before it. The first sketch checked only the last. A later committee's keys could then rewrite the rounds of the one before,
which no check of a single round allows. So each committee's last header in the tile is checked, and a vector holds both verifiers to that.

**All servers give the same bytes.** A stored seal's evidence is whichever certificate its server saw first. A tile has the one that was decided instead, so a CDN in front of many mirrors holds one file with one tag.
That certificate is picked by the second block after the tile. So by [the rule for caches](final-for-caches.md) a tile is final a minute later than its seals are.

The route reads no parameter and no `Accept`, and its path is a plain file name. There are no partial tiles, since the newest four minutes can be read round by round.

## The batch

Weights of 128 bits make one equation of many. But a pairing does not see the part of a point that lies outside its group, so two openings with opposite such parts would pass, and give false values.
Every point must therefore be tested. So must V, although a quorum has checked it, because a single check does.

| design | Go, for a round | TypeScript, for 1,000 rounds |
| --- | --- | --- |
| Single reads and checks | 1.04 ms, from an earlier spike | 8.0 s |
| Weights, and a test of each point | **0.25 ms** | 1.4 s for the arithmetic alone (calculated) |
| Weights, and the groups tested by the sums of 80 random subsets | 0.27 ms, with subsets in G1 only | 1.3 to 1.7 s |
| The same 80 subsets for the groups and for the equation | not built | **1.0 to 1.1 s** |

All were measured on a busy machine, where a single check took 6 ms in TypeScript. [The package's manual](../js/README.md#speed) has today's figures.

The last row rests on this: the true pairs (S, V) are a subgroup of all pairs of points, so a random subset's sum misses any false pair with a chance of at most a half. Only 80 sums are then tested and weighted.
It errs at 2^−80, as the mirrors' test of a group always has. What remains is mostly two square roots a round, which uncompressed points would spare at twice the bytes.

Go's readers use the second row, since package `beacon` must link none of our own curve arithmetic. The tree's own test caught the first draft, which used the third. That gained nothing at the size of a tile.

**A forgery.** `VerifyTile` goes on with single checks, and names the round. The TypeScript client does not, since 39 liars could then keep its thread for 15 s. It checks each server's tile of a failed batch by itself, which names the server, and never checks that server's tiles again.
