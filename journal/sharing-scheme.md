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

## What stops each attack
A dealer's secret is p(0), and the random number with which it encrypts the shares is ρ. The public points V and R commit to them, and each mixed round has its own V and R too.
Tests, mostly in `internal/crypto/pvss/attacks_test.go` and `internal/spec/spec_test.go`, carry each attack out and show that it is refused.

| if a cheat could | it would get | but |
| --- | --- | --- |
| make its encryption key by combining 81 honest members' keys | every secret, all by itself | The genesis, and every later change of keys, holds a proof that the member knows the secret of its key. |
| make its certificate key so that it cancels other members' keys | a quorum's signature, all by itself | That key has such a proof too. |
| make a dealing that subtracts the honest ones | a value of its choice | Each dealer must prove that it knows its own p(0) and ρ. |
| make a dealing that gives two rounds the same R | the second round's value, as soon as the first is open | The same proof rules that out. |
| make a valid dealing that cancels one share of the mix | invalid blocks from honest members, and so a halt | A member that makes a block adds a dealing of its own, which nobody else has seen. |
| copy a dealing from another dealer, epoch or chain | a secret that is used twice | A dealing's proof and signature name its dealer, epoch and chain. |
| have a member run its keys on another chain, and seal a copied dealer set there | that member's true shares, early | A member checks those proofs itself before it decrypts, whoever has sealed the set. |
| wait for a member's machine to be restored from a snapshot, and draw the same random bytes again | that member's secret | A dealing's secret depends on its chain, epoch and dealer as well as on those bytes. |
| deal a wrong share, a polynomial of too high a degree, or errors that cancel each other | a round that will not open | Every member checks all the encrypted shares, with random weights that it keeps secret. |
| add a point of small order to a share, an opening or R | a second value, a lie that cannot be traced, or some bits of a key | Such points fail the subgroup checks. |
| serve another valid certificate for the same header | readers who hold different bytes, though the same value | The block's seal names one certificate, and clients accept only that one. |

[The page on secrecy](../docs/SECRECY.md) shows why one dealer set safely gives 30 rounds, and why the member that mixes them need not be trusted.
A block that loses the vote shares dealings with the winner, so [it must never be opened](losing-blocks.md).

## Which arithmetic runs in constant time
| secret | how long it lasts | its arithmetic |
| --- | --- | --- |
| the decryption key and the certificate key | until they are renewed | constant time (circl) |
| the keys that sign connections, dealings and votes | until they are renewed | constant time (Go's Ed25519, and filippo.io/edwards25519 for [the tags of letters](../docs/PROTOCOL.md#order)) |
| a dealing's polynomial, its ρ and the nonces of its proof | one call | **variable time** (gnark-crypto) |
| a member's value of the mask key | one committee | constant time (circl) when it masks a share |
| the polynomial of its part of that key, and the values that it unpads | one committee, and they guard only the last 200 ms | **variable time,** once at each start |
| a decrypted share | until its round is due | variable time, but only after the multiplication by the key |

Any member can ask another for its dealing, and time the answer. But a member deals
only once for each height, or again after a restart, and always with new secrets. So an attacker gets one measurement of each secret, over
the network. It would have to learn the secrets of 13 honest dealers of one epoch to gain anything, since 30 of the 42 are enough.
