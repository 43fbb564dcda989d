# Which sharing scheme

**Problem.** In the textbook protocol every member deals every round, with a proof for each share. At n = 120
each node checks 14,400 proofs a round. We timed that before building anything, and it does not fit.

**Options**, at n = 120:

| option | CPU a node a round | five years of history (calculated) |
| --- | --- | --- |
| textbook | 2,300 to 2,500 ms (measured, below) | about 110 TB |
| dealings checked by pairings in one batch, a new set every round (B = 1) | about 550 ms (calculated), and a block | 38 TB |
| one set mixed into 30 rounds, raw dealings in the block | about 23 ms (calculated from a prototype) | 1.3 TB |
| the same, mixed by the proposer | 13.7 ms (measured on a prototype) | 0.53 TB |
| one key ceremony, then threshold BLS, as in drand | 1,814 ms (measured, drand's whole process) | 6 GB |

**Choice.** One set, mixed into 30 rounds. The expensive step is checking dealings, and a set of 81 has at least
42 honest secrets in it. Summing them into one value wastes 41. Raw dealings were built first, because every
member then checks every dealer, and [mixed blocks](raw-or-mixed.md) later became the default. B = 1 stays as a setting. Threshold BLS has by far the smallest history, but one
long-lived key fixes every future value, and we wanted each value to come from new secrets.

**The textbook, measured.** `go run -C experiments ./textbook`, on one core of a shared machine, two runs. It is
cryptography only, on edwards25519.

| n | one dealer refuses | f dealers refuse | dealings a round |
| --- | --- | --- | --- |
| 16 | 32, 33 ms | 45, 44 ms | 33 KB |
| 40 | 226, 239 ms | 280, 227 ms | 206 KB |
| 120 | 2,324, 2,269 ms | 2,481, 2,510 ms | 1,847 KB |

**A wrong guess.** The first estimate was 1,472 ms, from timing 1,000 bare proofs and scaling. The whole protocol
costs half as much again. The estimate left out the degree test and some encoding of points. So a textbook node
needs a whole core or more to hold a 2 s period: a later run took 1,838 and 1,946 ms.

## Why two parties cannot flip fairly, and an honest majority can

Of two parties, one always learns something about the result first, and can then stop answering. The other must still output a bit, alone.
Cleve (1986) proved that this gives a bias of order 1/r after r exchanges, in any group of which half may cheat.
Commitments do not help: they stop a party from changing its secret, and not from withholding it.

An honest majority can have a moment that two parties cannot: the result is **fixed**, the honest can
**recover it without the cheaters**, and the cheaters **do not know it yet**. Secret sharing makes that
moment. A cheater that leaves before the dealer set is fixed leaves blind, and one that leaves afterwards changes nothing.

We tolerate under a third, and not under a half, because the members must also agree on the dealer set over
a network that may be slow.
