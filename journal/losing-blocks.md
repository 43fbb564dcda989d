# What losing blocks tell the colluders

**Problem.** Several makers may each make a block for one height, and members may vouch for all of them. A member gives
the same dealings to every maker, so the losers share secrets with the winner. A colluder can even make a *twin*: a block with the
winner's honest dealings in the same places, which differs only in secrets that the colluders know. We asked whether a loser lets them
learn or steer a value, or the order of a later height. We found no way. This is an argument on paper, and not a proof.

**A loser adds no knowledge.** Its shares are sums of its dealings' encrypted shares, with public weights. Colluders can ask
for those dealings, and compute any such sum themselves. A voucher signs a hash of it. The one new thing in an honest loser is its maker's
private dealing, whose encrypted shares colluders can recover by subtracting the rest. They may put that in a block of their own, where it is an honest
dealing like any other. It was private only so that nobody could spoil that maker's block, and by then the block is made.

**What is decrypted is the same as before.** A member decrypts only the rounds of a sealed block. So an epoch still gives away
30 equations in at least 42 honest secrets, however many blocks were made. Dealings name their epoch, and each comes
from its own stream of randomness, so the equations of two epochs never meet.

**A twin is exactly as secret as the winner.** Their rounds differ by an amount that the colluders know. So a published round opens the twin's
round, which is harmless only because nobody accepts a voucher as a certificate. And a twin's round, if members ever decrypted it, would open the
winner's. `TestALosingTwinGivesAwayARoundOnlyIfItIsOpenedItself` in `lab/bias` carries out both steps, and shows that the guesses through an unopened twin fail.
We gave the running attacker no guess of this kind, because for a twin it is the same point as the guess that it makes from the winner.
It does leave vouched losers on honest disks. If a member then released a share of one, the attacker would compute a value
other than the published one, and the run would fail.

**The order cannot be steered either.** Its seed is a round's opening, which is sealed before the height begins and has one possible
value. Colluders learn it a network trip before the others, which lets them start on a block that much sooner.

**One exception, which costs only time.** A chain's first heights have no cue, and take their order from the chain hash. Whoever
supplies the last piece of the genesis can try many hashes. Each colluder in a row at the front costs a factor of about three, so 2^60 tries buy
about 38 such places in all (calculated). The lookahead allows for 39 at one height. No value depends on the order.

## What the choice among blocks costs the argument for secrecy

Colluders may make many blocks, choose their dealers, and help one of them to win. [The reduction](secrecy-reduction.md#the-reduction) covers that, at the price of
the one-more assumption. The weight of a dealing is settled only after the attacker has seen it, so we do not see how to hide a single co-CDH challenge in just one round.

The reduction also covers all the rounds of a set, but with a sharp edge. With 52 colluders in a set, only 29 columns are honest, and the last round follows
from the other 29. `Test52ColludersPredictTheLastRoundAnd51Cannot` carries that out. The proofs of knowledge are needed as well: `TestSteeringRWouldOpenTheNextRoundEarly` shows what a dealer could do without them.

The test of the reduction has no slack: q − 1 seats
are exposed, and the set has only B honest dealers. It requires the simulated dealings and shares to equal the real ones, point for point, and then solves B challenges with B − 1 queries.
It hands the simulator the colluders' secrets, and leaves out the Schnorr proofs and the other committees.
