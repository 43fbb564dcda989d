# BL1: A member with one link left cannot confirm a block that it missed

**State:** open. **Found by:** the simulation, beyond its usual seeds. **Test:** `TestAMemberWithOneLinkTakesABlockThatItMissed`

**How it showed.** One of four members was down, and two of the others had no link. Agreement stopped for the two minutes that the schedule lasted. It took 1 schedule of 600 before the votes were made cheaper, and 1 of 200 afterwards.

**Cause.** A member that reaches only one other missed a signature of a block's certificate. It must then fetch the block, and a fetched block needs a hearing, in which two others confirm it.
With f down, the next height needs that member. The brief promises rounds only while the live members are connected, so this breaks only our own wish to outlast broken links.

**What is left to try.** The member could ask its one peer for the certificate of the header that it has itself decided, which needs no hearing.
The test is one seed, so any change to the members' messages may call for another: look for one with `-run TestBrokenLinks -seeds 1-1000`.

**That proposal is unsafe,** as a review showed. Thieves of retired keys can hold a whole agreement with a sleeper, so a header that it has decided needs a hearing like any other.

**A tester then showed the halt on real processes** (NR5). Six of seven members could reach only the seventh. One more block came, and then none in 120 s. The runbook had said that one member with links to a quorum was enough,
which has been untrue since fetched blocks have needed a hearing. It now says what is needed, and the bug stays open.

**A later trial, not shipped.** Needing only one confirmation, by the clock, did not cure it.
