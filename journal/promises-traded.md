# What the promises traded

Between `a16f3d4` and `bd7d54a`, 17 of the 70 [promises](../docs/PROMISES.md) were reworded to say less, most after a test had failed. The promise check then reported that all were kept.
Each now begins with its released words again. Whatever the product still cannot keep follows **Except**, so that no condition hides inside a promise.

**Only P19 has no exception left,** and [KL2](bugs/KL2-one-address-two-witnesses.md) still breaks it. Two exceptions have become narrower, in P1 and P6. Three have become wider, in P20, P24 and P70.
Those of P13, P14 and P22 have become narrower in one way and wider in another.
We weighed deleting every exception, and calling those rows broken. But the check judges the narrower words, so its "kept" would then have said more than it had seen.

## The seventeen

| row | what came back | what is still traded | why |
| --- | --- | --- | --- |
| P1, P15 | For P1, an old disk counts only if no mirror shows its member the block. | 42 colluders, old disks and unsafe resumes give two values. | [No design](bugs/M1-old-disk-fork.md#why-no-design-can-do-better) can tell that from a restart with 39 dead, which must go on. |
| P6 | [The first upstream](bugs/b1-first-upstream-trusted.md) is no longer trusted. | Retired keys fool a mirror through its majority or pin, within ten minutes of retiring, or [if its clock froze](bugs/FO3-frozen-mirror-hears-only-thieves.md). | They sign as well as keys in office, and a running mirror must go on with one upstream (P22). |
| P13, P14 | A slow clock and [one quick liar](bugs/S3-wrong-clock-at-start.md) no longer suffice. | A slow clock beside a faulty pin or majority does. | The mirror then sees [just what it would rightly have seen earlier](bugs/KB3-slow-clock-and-mirrors-behind.md). |
| P19 | All of it, since servers [check the operators' signatures](bugs/DR1-unsigned-handover-erases-keys.md). | | |
| P20 | Nothing. | A member with no signing record counts among the 39. | It could otherwise vote twice. [A cure](bugs/M3-empty-disk-halt.md#what-is-left) is not built, and not shown to be impossible. |
| P22 | With the guide's 79 upstreams, a mirror starts beside any 39 faults. | With 40, a start needs a pin or majority. | [One upstream in 40](pins-and-lists.md#why-a-start-cannot-rest-on-one-unpinned-upstream-in-40) cannot be told from a forger (P6). |
| P24 | Nothing. | Over 39 lost records, or a lost block, need the operators. | Going on unaided [can give two values](bugs/J1-forty-lost-records.md). |
| P28, P40 | No words. But a mirror that fails now [gets its whole time](bugs/XS5-patience-not-spent.md). | Retired keys fool a client whose honest mirrors are away. | Otherwise [dead mirrors would stop every client](bugs/G3-retired-keys.md). |
| P37 | Nothing. | With half of the mirrors away, a first read takes 3 s, and not 1. | [Each shorter wait](bugs/KB25-reads-wait-out-a-hearing.md) let a forgery through. |
| P55, P56 | Nothing. | A draw waits for a majority or a pin. | [The one mirror that answers](bugs/KB13-draws-wait-for-a-majority.md) may hold retired keys. |
| P58 | The old words hold for every list. | An imported file that gives the same list, and differs elsewhere, gets status 3, and not 1. | Nothing in that draw is false, and status 1 would call it rigged. |
| P63 | No words. But [a beacon that has shrunk](bugs/CO1-shrunk-beacon-learns-no-address.md) now erases keys too. | Keys are kept until 40 peers confirm. | Erasing on fewer [destroyed true keys](bugs/KL1-short-list-confirms-a-removal.md) (P19). |
| P70 | `resume` [refuses](bugs/DR7-unsafe-resume.md) where it only warned. | Dead members count towards too many, and an unsafe resume can pass. | The first is P20's trade. No program can check the readers' numbers, and without `--risk-fork` a loss of all records would end the chain. |

## Weaker since `bd7d54a`

| promise | it said | now | why |
| --- | --- | --- | --- |
| P20, P24, and the guide's "at most 20 s" | A member votes after a restart, whether or not a mirror answers. | It waits for all its `restore-from` mirrors, or one that followed the beacon. | Restored members [gave a round two values](bugs/XK4-mirror-vouches-for-old-disks.md) with no colluder. We chose the halt. |
| P13, P14 | Beside a slow clock, one honest source that answers within 2 s is enough. | It is not, if the pin or the majority is faulty. P13's exception also covers every start, and not only one on an old folder. | A mirror now goes by [its pin or majority](pins-and-lists.md). |
| P22 | A mirror starts if its first upstream is sound, beside 39 faulty ones. | The same list of 40 starts only once its operator has pinned that one. The halt after which this applies was ten minutes, and is now "long". | [The first upstream](bugs/b1-first-upstream-trusted.md) could fool it. |
| P70 | Up to 39 lost records need no operator, and `resume` refuses what it sees to be unsafe. | The row says "a few", and `--risk-fork` overrides the refusal. | Those are the words of `a16f3d4`. The product allows as many as before, and then only warned. |
| P99's limit | Thieves of the last quorum that the contract knows can forge rounds. | Thieves of any quorum, however long retired, can forge an epoch of its term that the contract has not seen. | [KB1](bugs/KB1-retired-keys-and-the-contract.md) showed that the old words were never true. |
| P99 | Any two proved histories stop the contract. | Only two within a week of each other do. | Any past quorum's keys [could stop it for good](bugs/KB1-retired-keys-and-the-contract.md). |
| the changelog, on both clients | A first read takes 2.5 s if half of the mirrors hang. | Nearly every read does, and also if they are dead. | [Each shorter wait](bugs/KB25-reads-wait-out-a-hearing.md) let a forgery through. |
| TypeScript's page | Bad mirrors cost a read about 2 s. | It is 3 s if they are half of the list, for later reads too. | A hearing that had failed [covered later forgeries](bugs/XS4-failure-covers-later-reads.md). |
| the guide, on growth | A chain of 120 can grow to 319 members. | Beyond 243 that takes `--force`. | Those who may collude [would make an old quorum](bugs/DR5-growth.md). |
| the runbook | A block needs one member with links to 80 others. | Each of those must also be able to call 40. | [BL1](bugs/BL1-one-link-left.md) is open, and the old words were never true. |
| the guide, on relays | A relay fetches any old round that a listed mirror has. | With no majority, a distant one may take several tries. | It [follows hashes back](bugs/RC2-relay-has-no-past.md), which retired keys cannot forge. |
| P23 | No round that falls due in a halt is published. | One that falls due in its first 200 ms may be. | Its [early shares](head-start.md) have left, and 42 members can open it. |
| the page on security, on clocks | Colluders need 22 fast clocks to learn a value early. | Three give them up to 200 ms. P5 and P8 stand. | That is the price of [the head start](head-start.md). |
| the guide, on locks | A lock reaches about seven minutes. | It reaches a little over six. | That is the lookahead, and the old figure was wrong. |

P56, P64, P67, P79, P91 and P95 also say less than they did, though the product has not changed. Each [contradicted another promise or the specification](contradictions.md), and lost.
P30 and P32 have gained the limit that a good mirror needs room for the stream, which only the page on security had. P22 has gained that of 1,024 networks.

The list also no longer quotes its sources, whose words were often stronger than the row, and no longer says that it is checked after every change. [The promise check](../lab/README.md#the-stronger-words) judges 13 of those stronger wordings.

## Weakened before their first release

P92 covers only switches after the founding, and P96 needs a third of the members at their listed addresses, and not at any known one. Both followed [attacks](attacking-pieces-and-sorters.md), and neither has come back.
P95 keeps its 1,000 members, though the guide advises against them, and [LB2](bugs/LB2-flood-holds-up-a-large-block.md) breaks it.
