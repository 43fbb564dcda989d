# Locking a file to a round

## The problem
Sealed bids and simultaneous moves were done by commit and reveal, in which the last to reveal can walk away. The README conceded
timelock encryption to drand, whose rounds are signatures of a known message under one fixed key. Ours have no such key. But a seal
publishes each round's V about ten minutes early, and the opening satisfies e(S, g2) = e(h, V). So V is a public key for that one round, and S is its private key.

[The format](../docs/GAMES.md#3-locked-files) has the result.

## Options
| question | chosen | what lost, and why |
| --- | --- | --- |
| Which group holds U | G2, at 96 bytes | In G1 it would have to be t·h, and anybody could pair that with V. |
| The file | age, through its recipient and identity interfaces | Our own stream cipher framing would be plumbing. A plugin program needs age installed, and a way to pass it mirrors. |
| Against mauling | t is a hash of the secret and the context, and the opener derives U again | Hashed ElGamal under age's MAC alone. The sender could then make stanzas whose hidden half is free, and the argument would lean on age's header. |
| The secret | 16 random bytes and the file key, under one hash | The file key alone gives t only 128 bits, and many files share one V. |
| Against copies | a label, which is required, and which the opener supplies | With no label a rival hands in your file as its own, and ties with you. If the opener read the label from the file, a careless one would accept the copy. |
| The label in the header | its hash | Leaving it out hides a guessable label, but an auction could not refuse a mislabelled file while there is time. |
| Stanzas | exactly one, in one shape | With two, one file could name two rounds. age's MAC would still tie both to one key, but "its round" would mean nothing. |
| The key | V from a verified seal | A tip reaches one block further. But it may be replaced, and a block that loses never opens. |

**One file, one text.** S is the only opening of V, U has one encoding, and so the file key is a function of the file and the round.
age's cipher does not commit to its key, but there is no second key to try.

**What the header does not bind.** After the round everybody has the file key. A header, or a hash of one, is therefore no commitment to a bid. The whole file is.

**The clock.** A round that is due is refused by the clock, and not by asking whether it exists, since colluders may hold an overdue one.
The same rule decides whether a match's commitment came in time, so it is written once, in `internal/secrecy`.

## Figures
Measured with `go test ./lock -bench . -cpu 1`, on one core of an AMD EPYC: 1.8 ms to lock and 1.4 ms to unlock. A file is 422 bytes longer than a short text.
TypeScript took 22 ms and 7 ms, once warm, and its lock includes two requests. With 100 MB, the command took 1.5 s and 0.9 s, and TypeScript 1.1 s and 0.7 s.
Go multiplies by t in constant time. Its pairing of t·h and all of TypeScript's arithmetic take variable time, and each t is used once.

## What a review found
A separate review inside the project, by reading, found no break of the scheme. It found these around it.

- **A forged seal is worse here than a forged round.** Retired keys can seal a V whose opening they know, and then read the bid at once. The first version gave other mirrors only 0.75 s to object.
  `TestOneMirrorWithRetiredKeysGetsNoBid` showed the theft. A lock now waits for confirmations, as a draw does.
- **Two age libraries must agree on every file,** or a bidder could make one that opens for only one auditor. The vectors now cover spare bits in base64 and each way to end the contents. The libraries agreed on all.
- **A resume can replace a sealed block,** if everybody has lost it. The first table of events denied that.

## What is not known
The assumption is new, and unreviewed. The obvious attack pairs the public encrypted shares with U: e(C_i, U) is e(p(i)·h, U) times e(g1, g2) to the power ρ·dk_i·t.
Removing that factor from R, êk_i and U is the bilinear Diffie-Hellman problem. That is a reason to hope, and no reduction.

## Why the assumption is enough

[The assumption](../docs/GAMES.md#what-a-lock-rests-on) is that somebody who cannot find S cannot find e(S, U).
With hashes as random oracles, it hides the secret. Deriving t from the secret is the transform of Fujisaki and Okamoto, so only one who knows
a secret can make a stanza that opens, and opening other stanzas for an attacker teaches it nothing.

A handover changes nothing for a file, since the committee that sealed a round also opens it. Nor does a resume, which replaces a block that is not sealed.
