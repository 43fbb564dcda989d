# Strata from a manifest

A sample had no strata, so each needed a plan of its own. A manifest was expanded to a row for each ballot: 3.75 million took 7 s and 1.3 GB, and 5 million were refused.

A stratum now draws ticket numbers, as `pick` does, and finds each in the running sums of its batches. That costs a step for each batch and a search for each ballot drawn. A test shows that it gives the very sample of the expanded list.

| question | chosen | and not |
| --- | --- | --- |
| Which stratum has a row? | The one whose name its own begins with. The importer joins columns already, and a proof of entry covers the name. | A column of its own, which would change the list's root, both importers and every proof. Nor runs of rows, which a sort would break unseen. |
| "Kansas" and "Kansas City"? | Refused, so one is renamed. | The longest match, which puts the batch "City 1" of Kansas in the wrong one. |
| Where are the counts? | In the hash of the label, so the ID fixes up to 1,000. | In the claim's 44 bytes, where about 40 would fit, with no names. |
| How is an extension shared? | In proportion, by k / count, so every longer sample begins with each shorter one. A stratum that is used up is skipped. | A size for each stratum, chosen later, which multiplies the organiser's choices after the round. |

**Earlier checkers.** The first thought was a new method, but they would call its ID void. As a plain sample it would be void whenever it is larger than the number of batches, and with equal weights they would show wrong places.
So the claim says "with replacement" and has one ticket too many. They then call it drawn and ask for the list, and refuse the plan as one that they cannot read.

**Measured** with `lab/scripts/lotto.sh`, on two busy cores, for 5,000 ballots in 50 strata out of 5,023,396 in 10,000 batches. `commit` took 0.14 s, and `verify` with 5,000 more 0.20 s. TypeScript took 0.73 s, with the genesis.

**Not done.** Extensions are still at most 16, and fixed beforehand. The page checks such a sample, but its form cannot make one. It cannot have a hidden list, since the strata are in the names.
