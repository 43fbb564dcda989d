# Dice and shuffles from a round

## The problem
A trial as a game studio found no call that turns a round into a die. A draw needed a plan and 9 s of notice, and refused a weight of 79.4 and a deck with two equal cards.
The target was 200,000 shuffles of 52 cards a second on a core in Go, and 20,000 in TypeScript, each with its own label. [The rules](../docs/GAMES.md#1-dice-shuffles-samples-and-picks) have the result.

## Choices
| question | chosen | what lost, and why |
| --- | --- | --- |
| State | none: each call has its own seed | With one generator for a round, a result depends on every call before it, and a checker must replay them all. |
| The stream | the draws', moved to `internal/chance` | A deck has only 226 bits, so a stream that wasted none would need about 5 compressions of SHA-256 and not 30 (calculated, not built). It would be a second generator to specify, prove uniform and have certified. |
| What the seed holds | chain, round, value, method, label and bounds | Without the bounds, a hidden shuffle of 52 and a shown one of 10 with the same label would share their words. |
| The count | not in the seed | With it, a sample could not grow. |
| Weights | decimal text, scaled to whole numbers and divided by their common divisor | A float cannot hold 79.4. Without the division, `1 3` and `2 6` would be two tries at one pick. |
| Equal cards | positions are shuffled | Nothing else is needed: each order of the cards has equally many orders of positions. |
| An unverified round | refused | In TypeScript, parsed JSON has the type of a verified round. So the verifier notes each proof in a weak map. |

## Speed
All was measured on one core of an AMD EPYC, on a machine that was busy with other work. A shuffle takes 30 compressions: 26 for the stream, and two each for the key and the seed.

| | Go | TypeScript |
| --- | --- | --- |
| one compression, in bulk | 37 ns | 420 ns |
| the roofline of a shuffle | 1.1 µs | 13 µs |
| the same as 15 calls of the library | 1.9 µs | |
| a shuffle of 52 | 2.8 to 3.2 µs | 24 to 34 µs |
| a die | 0.7 µs | 9 µs |
| a shuffle of a million | 56 ms | 570 ms |
| a million of 2^53 − 1 | 300 ms | 1.8 s |
| a pick among a million weights | 81 ms | 860 ms |

So both are two to three times the roofline. In Go, the standard library offers no call for a bare compression.

TypeScript first took 115 µs, which missed the target. Each row below adds to the one before, and runs varied by a third.

| change | a shuffle |
| --- | --- |
| `hash` reuses one state, and keeps each tag's; `u64` makes no view | 41 µs |
| `below` uses no BigInt for a bound up to 2^21 | 41 µs |
| `pick` uses loops in place of `Array.from` | 24 to 34 µs |
| the last, with BigInt put back | 44 to 54 µs |
| the same with 32-bit remainders, for a bound up to 2^15 (dropped) | 23 to 25 µs |

The wrong guess was that BigInt cost the most. Allocation did. Draws and verification use the same `hash`.

## The speed of a shuffle

One core of an AMD EPYC shuffles 310,000 decks of 52 a second in Go, and 30,000 in TypeScript, each with its own label.
Measure that with `go test ./game -bench Calls -cpu 1` and `node js/test/bench-game.js`.
