# Remainders that no test shows

Some pages of bugs, even of fixed ones, end with a case that is left. We searched them for such cases, and put each into the row of [the open bugs](open-bugs.md) that has its cause.
That row's test shows the cause, but not these cases. Unless a figure is given, they were read and not run.

| row | the case | from |
| --- | --- | --- |
| M1 | The guard is lifted by a mirror that went down after the snapshots, or a block before them (one run). | [XK4](bugs/XK4-mirror-vouches-for-old-disks.md) |
| M1 | Every listed mirror answers, and none has followed the last blocks. | [WL1](bugs/WL1-every-listed-mirror-emptied.md) |
| M1 | Snapshots from before the first seal outrun an empty mirror. Members that have forked, and then move on to the true chain, keep serving their false rounds. | [UP5](bugs/UP5-members-outrun-their-mirror.md) |
| M1 | `resume` is given false numbers. | [DR7](bugs/DR7-unsafe-resume.md) |
| M1 | A restored member's store is copied by hand beside a `genesis.json`, with no sound file `followed`. A mirror on that folder counts as having answered. | [YG3](bugs/YG3-filled-folder-passes-for-an-old-mirror.md) |
| M1 | One address stands for a restored mirror and for one that was cut off and never restarted. An emptied mirror behind it sees a rise from 0, and counts as having answered. | [WO2](bugs/WO2-balancer-makes-a-rise.md) |
| G3 | A mirror that returns is not heard at once. | [G3](bugs/G3-retired-keys.md) |
| G3 | The page, a client with one mirror and an offline check can compare nothing. | [Q6](bugs/Q6-retired-keys-forge-their-past.md) |
| FO3 | Thieves run a mirror's pin or majority, or meet a frozen member among 4, 5 or 7. | [a review](attacking-notices-and-hearings.md) |
| KB1 | Thieves have an undrawn raffle refunded. | [XS3](bugs/XS3-forged-epoch-locks-the-stakes.md) |
| KB28 | Nothing refuses going back to `a16f3d4` after a notice. | [C36](contradictions.md) |
| KB3 | A mirror with a slow clock follows liars. | [KB5](bugs/KB5-slow-clock-denies-rounds.md) |
| LM1 | A keno's column of stakes has no title, and is taken for marked numbers. | [UD4](bugs/UD4-keno-counts-other-columns.md) |
| TG2 | One mirror has the new seal, but the next block is not sealed yet. | [TG2](bugs/TG2-client-keeps-a-replaced-seal.md) |
| XL1 | A font, an indent or a table's style disguises a cell, or a plan binds no workbook. | [XL1](bugs/XL1-formats-fool-the-checker.md) |
| KB21 | 500 clients on each core were 16.6 s late after a halt. | [R12](bugs/R12-crowd-collapses.md), and [a run](results/promises.md) |
| UP3 | A mirror stops and members restart, within two blocks of the upgrade from `bd7d54a`. | [WO3](bugs/WO3-first-block-is-never-followed.md) |
| WA1 | Everything is killed just as a new chain's second block is agreed. | [WA2](bugs/WA2-power-cut-before-any-block-is-followed.md) |
| KB10 | On an overloaded machine, round 1 came 4.3 to 5.6 s late among a few members too (three runs). That the load caused it is inferred. | [KB20](bugs/KB20-loose-ends-of-the-tests.md) |
| CO3 | In a beacon that has shrunk, a member that loses its keys' disk needs the first committee's count of witnesses. | [CO1](bugs/CO1-shrunk-beacon-learns-no-address.md) |
| CO3 | Newcomers count as moved until a list names them, and `doctor` does not warn of that. | [YL1](bugs/YL1-lab-members-learn-no-address.md) |
| LB2 | A block that very few members hold is found slowly. | [LB1](bugs/LB1-large-block-never-arrives.md) |
| KB25 | With no majority, a relay's first read of a distant round can get 503. | [RC2](bugs/RC2-relay-has-no-past.md) |
| KB25 | With no majority, reads of an earlier committee's rounds take up to 16 s. | [WP4](bugs/WP4-old-rounds-wait-for-several-hearings.md) |
| G7 | A pool of readers that was enlarged loses reads for some minutes after. | [WB3](bugs/WB3-enlarged-pool-loses-reads.md) |
| G7 | Thousands of reads at once take over 5 s at near mirrors too. | [G7](bugs/G7-burst-of-reads.md) |
| YS3 | Behind a busy balancer, all three asks for a lineage can reach the one mirror that lags, and `get` then ends with 2 (YV1; 9 runs of 150). | [YS2](bugs/YS2-lagging-mirror-looks-forged.md) |
| KB24 | Several networks take all of a relay's workers while a mirror hangs. | [SV3](bugs/SV3-one-reader-blocks-the-past.md) |
| RE3 | The flood comes from thousands of other networks. | [RE3](bugs/RE3-flood-hides-old-draws.md) |
| H9 | In a browser, look-ups hold all four places at a server. | [RE1](bugs/RE1-reads-wait-behind-look-ups.md) |
| H9 | After a halt of 45 s, six busy Node processes on shared cores were 15 to 18 s late, and two with a core each at most 0.6 s. Each client checks every overdue round on its one thread. | [ZP1](bugs/ZP1-waits-poll-through-a-halt.md) |
| CK2 | With seven mirrors of eight paused, real watchers lagged by up to 417 ms, from 59. With one paused it was 107 ms (one run of each). | [C6](contradictions.md) |
