# What a key will decrypt, and two smaller findings

A member whose keys also ran on a colluder's rehearsal chain could be made to decrypt its shares of the true chain. Now a member checks the dealers' proofs
itself before it decrypts, and those name one chain and one epoch. That costs about 60 ms an epoch, unless the member has just checked them in order to vouch, as it usually has.

A review found this and the two below by reading. A test first carried out each attack, and all three worked.

## The attack
A share is C − dk·R, where dk is the member's decryption key and R comes from the dealers. A member took R from any sealed block, on the word of the quorum that sealed it.
But cards are public, so a colluder can write a genesis with one honest member's card and a quorum of its own. It seals a set that it has copied from the true chain, where that set's rounds are
still ten minutes off. The honest member then releases its true shares on the rehearsal's clock. `TestKeysThatJoinARehearsalGiveAwayNoShareOfTheTrueChain` does that.

| option | why it was or was not chosen |
| --- | --- |
| Derive the keys from the chain's hash | The hash is made from the keys. |
| Name the ceremony in each card | The colluder would give its rehearsal the same name. |
| Note the chain in the key folder, or in the seed's file, at the first start | This was our first plan. But the signing record does that already, once it holds a vote. The gap is the backup, which the guide has operators make *before* the ceremony, and which is just what somebody would take to a rehearsal. |
| **Check the dealers' proofs before decrypting** | It needs no file and no care from the operator. Whoever made such a proof knows the logarithm of R, and so could compute the share without the member. |

So the keys are not tied to one chain. What they decrypt is, and [the argument for secrecy](../docs/SECRECY.md#2-the-model) loses a condition that no program could enforce.

At 120 members, preparing an epoch took 31 to 32 ms. It now takes 36 to 42 ms if the member has vouched for the block since it started, and 84 to 109 ms if not
(`reveal.BenchmarkPreparingAnEpoch`, three runs each). So the cost falls on a start, on a block that was fetched, and on the member's own block.
Our first version checked every set again, to save remembering anything. But a small committee has an epoch for every round, and would have paid in each.
The scheme now keeps, in memory alone, the hash of the last set that passed for each epoch.

## A dealing's randomness
A member drew one seed for each height, and expanded it by the epoch's place in the block. A virtual machine that is restored from a snapshot can draw the same seed
again, at a later height. It then dealt the same secret twice, with two proofs that have one nonce, from which anybody can compute the secret.
The expansion now takes in the chain or committee, the epoch and the dealer (`TestRandomBytesThatRepeatMakeNoSecretTwice`).

The same seed in the same epoch gives the same dealing, byte for byte, which is harmless. Nothing here helps against somebody who has *read* the snapshot, since the keys are in it too.

## Forged proposals
The sender of a forged vote was not heard again at that height, but the sender of a forged proposal was, and each one cost the check of a signature.
Both are now treated alike (`TestAPeerThatSendsAForgedProposalIsNotHeardAgainAtThatHeight`).
