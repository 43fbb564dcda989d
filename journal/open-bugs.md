# The open bugs in full

[The README](../README.md#known-issues) gives each open bug a few words, and [the threat model](../docs/SECURITY.md#what-cannot-be-fixed) has those that no design can mend.
This table has all of them, worst first, with the promises that each breaks. [The remainders](remainders.md) are the cases that their tests do not show.

| bug | what you would see | promises |
| --- | --- | --- |
| [M1](bugs/M1-old-disk-fork.md) | A round can get two values if 42 members collude, are resumed with `--risk-fork` or false numbers, or have old disks. Peers and mirrors guard against the last. Peers fail if the mirrors show nothing for 20 s, and 40 members lie, were cut off, or were misled by their own mirrors. Mirrors fail if each one that followed the member lies, went back to a snapshot of its whole disk, or stopped following before the lost blocks. Emptied ones fail a member that knows no seal and has no list of guests, or that has none while their clocks are slow. | P1, P15, P70 |
| [G3](bugs/G3-retired-keys.md) | Thieves of a retired quorum's keys can give a client a false round, if all its honest mirrors are away for 2.5 s, or for 0.75 s if the thieves run most of its list. A mirror that returns is not always heard at once. The page, a client with one mirror and an offline check have no defence. | P28, P40, P98 |
| [FO3](bugs/FO3-frozen-mirror-hears-only-thieves.md) | A mirror that wakes with its clock frozen, and hears only thieves of a retired quorum's keys, serves their rounds until it hears the others. So does one whose pin or majority they run, and a frozen member among 4, 5 or 7. | P6, P90 |
| [KB1](bugs/KB1-retired-keys-and-the-contract.md) | Thieves of a retired quorum's keys can give the Solidity contract a false round, if nobody has brought the true one first. They can also force a refund of an example raffle that nobody has drawn. | P99 |
| [KL2](bugs/KL2-one-address-two-witnesses.md) | Thieves of a retired quorum's keys, at the listed addresses of 40 of their fork's own members, can make a member erase its keys for a removal that was signed but never carried out. | P19 |
| [KB28](bugs/KB28-resume-undoes-an-old-handover.md) | A resume during the upgrade from `a16f3d4` can undo a handover, which can then fool an empty member. Going back to that release is unsafe once a change is announced, and nothing refuses it. | P74 |
| [OC3](bugs/OC3-snapshot-beside-a-stopped-seller.md) | An office that is opened on a snapshot of its disk withholds the later sales of one batch, if the seller is stopped, cut off or slow just then. | P85 |
| [KB2](bugs/KB2-locks-can-be-misled.md) | If your only mirror holds a retired quorum's keys, it can read what you lock. | P82 |
| [KB3](bugs/KB3-slow-clock-and-mirrors-behind.md) | If your clock is slow and all your mirrors that answer in time (1 s, or 2.5 s if half are silent) are as far behind, a deadline or closing time that has passed looks open. A mirror in that state lags unawares, and after a start on an old folder can take rounds back. | P13, P14, P79, P81, P82, P84, P85a |
| [KB4](bugs/KB4-two-releases-two-verdicts.md) | A checker of `a16f3d4` calls a raffle void if its announced ID has more places than entrants. Later ones draw it. | P60 |
| [LM1](bugs/LM1-row-like-an-entrant.md) | A heading that looks just like a name is drawn if it is in the middle of a list, or if a script commits it. | P76 |
| [XL1](bugs/XL1-formats-fool-the-checker.md) | An import does not notice every way to disguise a cell, such as a font of symbols. For a plan of a text file or of an earlier release, or with only an ID, a checker names a workbook's hidden row, or one added as formulas with no value, but passes that file. | P58, P76 |
| [PH9](bugs/PH9-named-link-names-nobody.md) | The link that names a private draw's winners shows them only once the file of proofs is added, if the list has over 27 entrants and weights, or many were drawn. | |
| [PH14](bugs/PH14-misread-file-of-an-earlier-plan.md) | If an earlier release read a large file in UTF-8 in another encoding than that or Windows-1252, and by columns that the organiser chose, the file can be called false. Its plain list passes. | P58 |
| [KB6](bugs/KB6-guesses-at-private-data.md) | A draw's hashes confirm a right guess at a whole private list or column, or at a name in a file of proofs. | |
| [TG2](bugs/TG2-client-keeps-a-replaced-seal.md) | After a resume, a waiting client can give rounds of one block with the replaced certificate, until one of its mirrors shows it a newer seal. The values are the same. | P2 |
| [KB21](bugs/KB21-briefs-load-loses-reads.md) | With 24 mirrors and the full load on one machine, a crash of them all loses reads, and leaves clients up to 12 s without a round. Reads and deliveries are also lost if all 40,000 clients start at once. | P27, P30, P32, P35 |
| [RJ1](bugs/RJ1-one-good-mirror-after-a-crash.md) | If all of a large crowd's mirrors crash, and within 9 s all but one hold rounds back, clients can go 8 s without a round. | P30 |
| [UP3](bugs/UP3-second-halt-waits-for-a-dead-mirror.md) | If fewer than 40 members stay up, or than 81 during a handover's vote, a mirror that dies or is emptied with them holds up all who list it. If most do, the halt lasts until it returns or operators give it up. | P24 |
| [WA1](bugs/WA1-restarted-relay-is-an-emptied-mirror.md) | If fewer than 40 members stay up, or than 81 during a handover's vote, and the others list only relays in `restore-from`, the beacon halts until operators add a mirror. | P24 |
| [UG2](bugs/UG2-upgrade-with-a-mirror-that-saw-no-decision.md) | If all members are upgraded from `e9cccf82` at once while a block is overdue, a mirror that was set up or copied since it fell due holds up all who list it, until their operators waive the guard. | P24 |
| [KB11](bugs/KB11-flood-slows-heights.md) | On crowded cores, a flood makes blocks come more slowly than they are used, until rounds are late. | P21, P94 |
| [KB10](bugs/KB10-crowded-cores-at-120.md) | On crowded cores, a change of members or a chain's start can put rounds over 5 s apart. Replacing all 120 on 8 cores left a gap of 100 s. | P20 |
| [SD1](bugs/SD1-colluders-beside-a-slow-disk.md) | If every quorum needs a slow disk, colluders who propose in a row can make rounds late. With syncs of 2 s, that takes about 20 of them. | P21, P94 |
| [HS1](bugs/HS1-head-start-stays-off-after-a-restart.md) | After a restart, 39 colluders can keep the head start off for over 40 s. Rounds then open as they would without it. | |
| [KB9](bugs/KB9-three-hundred-starve.md) | With a tenth of a core each, 300 members under attack opened no round. | P95 |
| [CO3](bugs/CO3-moved-and-dead-halt.md) | Among 4, 7, 10… members, a third that have moved and a third that are down halt the beacon until `peers.json` is edited. In a beacon that has shrunk, a member that loses its keys' disk may learn no address and erase no key. | P20, P24, P63, P96 |
| [M3](bugs/M3-empty-disk-halt.md) | With 39 members down, one more that loses its disk while voting can halt the beacon. | P20, P24, P70 |
| [BL1](bugs/BL1-one-link-left.md) | With a third down, a member that loses all its links but one can halt the beacon. | |
| [KB14](bugs/KB14-two-tips-after-a-resume.md) | After a resume, colluders can halt the beacon until the operators choose between two blocks. | P24 |
| [LB2](bugs/LB2-flood-holds-up-a-large-block.md) | Well beyond 300 members, colluders who flood one member can stall agreement. A block that very few of 1,000 hold can take 46 minutes to find. | P95 |
| [LB3](bugs/LB3-memory-among-300.md) | Among 300 members, all attacks at once could cost one of them 3 GiB. This is only calculated. | P65 |
| [KB16](bugs/KB16-whole-blocks-in-a-large-committee.md) | Colluders can stall a large committee if an operator holds it to protocol 1. | P92, P93 |
| [KB18](bugs/KB18-members-stay-without-records.md) | Beyond 39 faults, colluders can keep members without signing records. Losing too many before the first block ends the chain. | P16, P70 |
| [TP1](bugs/TP1-late-chain-waits-for-all-mirrors.md) | A new chain begins only once 40 members have heard from all their `restore-from` mirrors. | P24 |
| [KB19](bugs/KB19-chain-for-draws-is-late.md) | On a chain for draws, 39 faulty members make rounds up to 19 s late. | |
| [PU14](bugs/PU14-handover-over-the-gas-cap.md) | Among 600 members, a large handover does not fit in a transaction, so the contract cannot follow it. | P99 |
| [KB13](bugs/KB13-draws-wait-for-a-majority.md) | A draw or a game's result waits, and a postmarked ticket is refused, while half of your mirrors are dead, unless you have pinned a good one. | P55, P56 |
| [PM2](bugs/PM2-buyer-asks-only-once.md) | While all your mirrors restart, a check of a postmarked ticket fails at once. You may repeat it until the ticket closes. | |
| [KB25](bugs/KB25-reads-wait-out-a-hearing.md) | With half of your mirrors dead and none pinned, each read takes 2.5 s, or up to 16 s for a round of an earlier committee. A relay's first read of the distant past may need several tries. | P36, P37 |
| [UC5](bugs/UC5-wait-is-late-beside-a-hung-mirror.md) | Beside one hung mirror, a client that waits only now and then gets its round 0.8 s late, or 2.5 s if it lists two. | P31, P43 |
| [WB1](bugs/WB1-hung-mirror-holds-a-transcript.md) | In Go, a read of a transcript that no other mirror gives waits 70 s for a hung one. | |
| [WB2](bugs/WB2-stale-denial-with-a-fast-clock.md) | Beside a hung mirror, a read begun just before its round is due can say "not yet" 5 s later. That takes a fast clock, or in TypeScript one slow good mirror. | P37 |
| [G7](bugs/G7-burst-of-reads.md) | In Go, hundreds of reads at once take over 5 s if the mirrors are busy or distant, and thousands in any case. Reads fail if they outrun the mirrors' answers for 30 s, and can for some minutes after they have. | P35 |
| [YC2](bugs/YC2-burst-fails-over-http2.md) | Over HTTP/2, a Go client's burst of reads can fail entirely at a proxy that queues them for over 5 s. | P35 |
| [UC2b](bugs/UC2b-lost-datagrams-cost-over-5-s.md) | If UDP is suddenly blocked, a Go client whose mirrors are over 300 ms away can go over 5 s without a round, once. | P30, P101 |
| [UC6](bugs/UC6-feed-closes-a-shared-connection.md) | Behind an HTTP/2 proxy, a Go client that watches its only mirror can lose a slow read when its stream falls silent. If the proxy often ends connections, it may lose about 1 read in 4,000. | P35 |
| [CL3](bugs/CL3-rolling-restart-on-leases.md) | With UDP delivery, killing and restarting all mirrors within seconds delays a round by 750 ms. | P31 |
| [YP1](bugs/YP1-waves-outrun-the-pauses.md) | If some of your mirrors die just after all the others have come back, a round can be 2 s late. | P31 |
| [YS3](bugs/YS3-nginx-waits-for-a-paused-mirror.md) | With several mirrors behind the shipped `nginx.conf`, one that hangs or has missed a handover fails an occasional read. A hung one can make a `watch` that lists only that address about 20 s late. | P30, P35 |
| [LS1](bugs/LS1-neighbour-who-leaves.md) | A mirror's UDP delivery stalls if many clients on its own subnet vanish. | |
| [KB23](bugs/KB23-flood-fills-every-block.md) | A flood of claims can crowd out an organiser whom no operator has listed. | P56 |
| [PM1](bugs/PM1-slow-signer-signs-too-late.md) | If members are too busy to sign all the slips of unlisted offices, up to 240 a second, almost none gets a postmark in time. Listed offices still go first. | |
| [KB24](bugs/KB24-stranger-spends-the-rate.md) | Strangers can spend a member's whole `max-rate`, or from several networks fill a mirror or block a relay's past. | P22, P50 |
| [RE3](bugs/RE3-flood-hides-old-draws.md) | Looking up an old draw can fail while your own network, or thousands of others, flood the mirror. | P55 |
| [H9](bugs/H9-burst-outruns-one-thread.md) | In TypeScript, reading 1,000 scattered rounds at once takes about 10 s. In a browser, a burst of look-ups of draws holds up reads too. | P44 |
| [YU1](bugs/YU1-export-stops-short.md) | `export` succeeds without the newest rounds if every address that it is given answers from a mirror that is behind. It prints the true range, and a later run adds the rest. | |
| [NO7](bugs/NO7-retired-chain.md) | `export` cannot save the last few minutes of a retired chain. `watch --json` can. | |
| [K4](bugs/K4-members-take-turns.md) | A correct round can still appear in a halt, if members come and go within seconds. | P23 |
| [UP6](bugs/UP6-registering-outlasts-five-blocks.md) | With blocks of 20 s or less, as in a small beacon, registering a draw can take nearly two minutes. With blocks of 30 s it has taken 158 s, while all members restarted in turn three times. No test shows that. | P56 |
| [CK2](bugs/CK2-bad-mirror-keeps-its-rank.md) | If your first mirror falls silent, rounds come 55 ms later for up to a minute. If seven of eight do, that is up to 385 ms. | |
| [WP2](bugs/WP2-immutable-seal-changes.md) | A seal that is marked immutable can come with other `evidence` once its mirror has refilled an empty disk. Both are valid, and no round changes. | Q30 |
| [PG13](bugs/PG13-smaller-faults-of-the-page.md) | A file of proofs whose salt was changed can pass. The result is right, but that entrant is not found in it. | P78 |
