# A verifier in Solidity

**The problem.** A trial as a new user found nothing for the EVM, where drand has a contract. An earlier trial had checked one round for 111,000 gas and an epoch for 221,000.
A real verifier must also follow handovers, and each of those hashes the whole list of keys, which is 11.5 KB at 120 members and 29 KB at 300.

**Where the keys live** decides the cost. Only the last of these was built, and the others are calculated.

| the keys are | an epoch at 120 members | what else |
| --- | --- | --- |
| given with each call, and held to a stored hash | 770,000 for 19 KB of data alone | Deploying and handovers are cheapest. |
| in storage, with their sum, less the 39 who did not sign | 490,000 for 234 cold reads alone | Each new key costs 130,000. |
| **in the code of small contracts** | 282,000 in all, measured, and 482,000 once the signers' keys lie in 81 places | A new key costs 51,000, and the list of places 530,000 at each handover. |

Epochs are far more frequent than handovers, so code won. One contract holds 95 keys. The keys of 300 members fit neither a constructor's arguments nor one transaction, so they are stored in steps, and then held to the genesis' hash.

**Points.** The beacon's are compressed, and the precompiles want both coordinates. The caller gives y, and the contract compares its sign with the flag. That check matters more than it looks:
the value is a hash of the compressed opening, so without it each round would have two values. A test flips that flag. A new key's y is also tested on the curve before it is stored, or anybody could spoil a true handover by passing it on first with a false y.

**A conflict** is stored and does not revert. The other choice was to keep the first history. That would let nobody stop the contract, but it would go on giving forged values after it had been shown the proof.

**What failed.** The first version grew its buffers by concatenation, and searched a list for repeated keys. All vectors passed, but a handover of 99 keys among 300 ran past Ethereum's 16.7 million gas. With one buffer and a hash table it takes 9.1 million. The two changes were not measured apart.

**The result** is 129,000 a round and 282,000 more for an epoch, so it misses the trial's figures by 16% and 28%. The two pairings of each cost 103,000, whatever the code does. The rest was not tuned.

**Vectors.** Of the 118 cases for rounds and lineages, 96 run on the contract, and each gives the specified class of refusal. Twenty are about JSON, or about fields that the contract derives. Two need the members' names, which a verifier of brief handovers does not have.
