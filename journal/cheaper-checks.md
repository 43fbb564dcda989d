# Halving the check of a block

## The problem
Under the `everything` attack, with 120 members on 8 cores, one height took 435 to 501 s, and 420 were sealed ahead.
[A limit on checks](slow-checks.md) had not helped. A faulty turn is 6.4 s of timeouts on average (calculated), and then the time until the last honest member has
checked a block that will never be decided. Only that part can shrink, and it is paid 39 times.

We had suspected the preview. But it touches only the first of the 40 turns, and a trace of each turn showed that one
about a second longer than the rest.

## Options
Only the two in bold were built. Sizes are calculated, and the other gains are estimates.

| option | verdict |
| --- | --- |
| shares uncompressed | no square roots, but twice the bytes |
| **a hint for every three shares** | no square roots, for 29% more bytes |
| a hint for every four or five | 6 or 9% fewer bytes than that, but the formula doubles in length each time; not built |
| **add the rows up first**, under weights of 80 bits | a quarter less; the subgroup check already errs at 2^-80 |
| weights of 40 bits in votes, since many members must be fooled | perhaps a third less again; refused, to leave slack |
| prevote at once, and check during the prevote timeout | would hide most of the check. But an invalid block could then have a polka, and an honest proposer would have to check it before proposing. Not built |
| skip a turn whose proposer signed two blocks | beats our attacker, and not one that withholds the block instead |

A **hint** is y₁ + 2y₂ + 4y₃ for three compressed points. Each y² is known from its x, so squaring the sum twice gives one y by
division, and then the others. The idea of sending one sum is from Khabbazian, Gulliver and Bhargava's paper on compressing
several points. A plain sum fails for P and −P, which two colluders with opposite keys could deal on purpose; the factors stop that.
A wrong hint makes a block invalid, so there is no slow path for an attacker to choose. Hints are dropped once a block is decided, and
neither the disk nor any client sees them.

The check used to multiply all 3,600 shares by factors of 255 bits. It now adds the 30 rows up by Bos and Coster's rule, with about 580
additions of whole rows, and multiplies only the 120 sums.

## What it gave
One epoch on one core, in ms: three alternate runs of `BenchmarkAt120/mixed`, at `74e9b1c` and `2594068`.

| | before | after |
| --- | --- | --- |
| a member checks it | 223, 225, 223 | 135, 137, 137 |
| and another from much the same dealers | 160, 161, 160 | 74, 74, 74 |
| the proposer builds it | 528, 528, 541 | 448, 449, 452 |

The attacked height, on the same 8 cores or their neighbours, one run each:

| | height | a median turn, from the block's arrival to the last prevote |
| --- | --- | --- |
| before | **435 s**, stalled | not traced |
| hints | 376 s | 2.5 s, and 3.9 at worst |
| and rows added first | 353 s | 1.9 s, and 4.0 at worst |

[The fault results](version-1/faults.md#the-last-two-failures) have the runs on other machines.

## What it costs
A default block grows from 600 to 773 KB, and a member sends 29 KB a round where it sent 27. At 100 Mbit/s its two hops take 0.3 s longer, inside a timeout of 3.8 s, and its check
takes 0.25 s less (calculated). So an honest turn on the slowest links is no quicker. The gain is for slow processors, where the promise
was weakest. It also changed the wire version.

## Why a larger error is safe in vouching

One check is allowed a larger error, because it never stands alone. Before a member vouches for a block, it checks the block's encrypted
shares with an error of 2^-32 (`pvss.Committee.CheckToVouch`). A member that is fooled does nothing but vouch, and a block can be decided only with
q vouches. At least q − f of those are from honest members, each with randomness of its own. There are fewer than 2^q ways to choose them, and
q is under 2(q − f), so an invalid block gets a voucher with a chance below 2^(−30(q − f)). That is 2^-1260 at 120 members. Where q − f is under 8,
members keep to 2^-80. Even 80 colluders would have to fool one honest member, who checks one block from each maker at each height.

## The errors of all the batches
Members check many points or sharings in one batch, with secret randomness of their own. A batch with a bad item passes with probability 2^-80.
For the Go reader, an audit and a refill that is 2^-128 for each sum, including its test of the group.
The check of a block's encrypted shares before vouching may err with 2^-32 where q − f is 8 or more (`pvss.Committee.CheckToVouch`), since a voucher needs that many honest members to be fooled.
At 120 members an invalid block thus gets one with [a chance below 2^-1260](cheaper-checks.md#why-a-larger-error-is-safe-in-vouching).
Members check dealers' signatures and proofs one by one, with no error at all. An audit batches the proofs, and [its verdict rests on gnark-crypto alone](checking-history.md#independence).
