# The journal

**Start with [the story](story.md).** It is short, and says how Tallyglass came to be built as it is.

The rest of this page is an index. There is one file for each decision, which gives the problem, the options with their numbers, what failed, and the wrong guesses.
[The architecture page](../docs/ARCHITECTURE.md#glossary) explains the words. Each file has the figures from when its
decision was made, and [the results](../docs/RESULTS.md) have the current ones.

Tallyglass has had [three versions](versions.md). *Version 1* ended at commit `698e004`, and *version 2* at `bcfa001`. *Version 3* was released as `a16f3d4`.
Many entries below are marked with their version. The older ones may use [names that have since changed](folders-and-names.md).

## Before the first line
- [The job, and the one number](job-and-target.md)
- [Which sharing scheme](sharing-scheme.md)
- [The reduction behind a round's secrecy](secrecy-reduction.md): the algebra for the page on secrecy
- [Attacking the design before building it](attacking-the-design.md)

## Agreement
- [Blocks of a fixed size, and a proposer order that colluders cannot crowd](schedule.md) (replaced)
- [One CometBFT instance a height, carried over our own links](embedding-cometbft.md)
- [Taking the block out of consensus](vouched-headers.md) (version 2)
- [Blocks in pieces](blocks-in-pieces.md), and limits that no longer multiply by f
- [A shorter lookahead](shorter-lookahead.md), and the schedule of up to 1,000 members
- [Which consensus engine](consensus-engine.md) (version 2)
- [The record holds the lock](signing-record.md) (partly replaced)
- [Slow disks](slow-disks.md): no sync in the timed steps of a vote
- [How a member that has lost its record votes again](lost-records.md) (version 2)
- [Peers give a restarted member leave to vote](leave-to-vote.md): the guard against old disks
- [Guests give leave after a restart of all](guests.md): the mirrors' half of that guard, and the IDs of stores
- [One value, function by function](one-value-function-by-function.md): the long form of the architecture page
- [Why the members' rules hold](why-the-rules-hold.md): the arguments for the protocol page
- [How a member goes from one committee to the next](handovers.md) (version 2)
- [A handover that no resume can undo](final-handovers.md): notices, safe resumes, and giving a block up
- [Attacking notices and hearings](attacking-notices-and-hearings.md): two halts for good, and what held
- [Handovers under faults, on real processes](handovers-under-faults.md) (version 2)
- [Attacking the changes of members and keys](attacking-handovers.md): what colluders could do with a handover of their own
- [One hearing for all who verify](one-hearing.md): how servers keep retired keys from fooling them
- [Attacking pieces, sorters, switches and addresses](attacking-pieces-and-sorters.md): two halts, thieves who added up, and the odds of the lookahead
- [Upgrades without a halt](upgrades.md): why a switch of protocol waits for everybody, and lives in the decided value
- [Members learn each other's addresses](learning-addresses.md), without weakening the hearings
- [Eight commands for a member](eight-commands.md): setting up, backups, and waiting for the clock
- [How an operator changes keys and members](operator-commands.md) (version 2)
- [A limit on checking blocks, built and taken out](slow-checks.md)
- [Halving the check of a block](cheaper-checks.md)
- [What a key will decrypt, and two smaller findings](what-a-key-decrypts.md) (version 3)

## Speed
- [The baseline](baseline.md)
- [Raw or mixed blocks](raw-or-mixed.md)
- [Keeping epoch work out of a round's way](epoch-work.md)
- [The full load on one machine](full-load.md)
- [Checking a block before its height starts](preview.md) (replaced)
- [Four failures that looked like slow cryptography](message-cost.md)
- [A cheaper vote, and bundles that fill no link](cheaper-votes.md)
- [Opening a round only where somebody is waiting](quiet-members.md) (version 2)
- [A head start for every share](head-start.md)
- [Cheaper arithmetic for opening, dealing and checking](cheaper-arithmetic.md) (version 2)
- [What a member costs, and what keeps a round's path clear](a-members-cost.md)
- [Keeping other work away from the due time](off-peak.md) (version 2)
- [What several machines showed](several-machines.md) (version 2)
- [Three hundred members, and a thousand](three-hundred-members.md)
- [Where the time goes](where-the-time-goes.md): the servers' own notes, and the table of the brief's load
- [First copies first](first-copies-first.md): who gets full cores, and the table after that change
- [Probing one machine](probing-one-machine.md): what sets the lag, and the return after a crash
- [Coming back after a crash](back-after-a-crash.md): surplus hellos, lost sessions, and rejoining in turn
- [Lag in five regions](five-regions.md): distance, and what five changes gained
- [The head start on real machines](opening-at-the-speed-of-light.md): what it gains in five regions, and why far members stay active

## Serving
- [How history lies on disk](storage-layout.md) (both versions)
- [Coming back to an old chain](coming-back.md) (version 2)
- [Coming back quickly, all at once](returning-quickly.md)
- [Why a member's memory grew](level-memory.md) (about the former store), and how a mirror's was shown to be level
- [Which HTTP engine](http-engine.md)
- [Goroutines or event loops](event-loops.md)
- [The boundary: a trustworthy load, and who goes first](the-boundary.md)
- [What all members do at once](what-members-do-at-once.md)
- [Sharing a mirror fairly](sharing-a-mirror.md) (version 2)
- [Fair to the last piece, and behind other people's gateways](fair-to-the-last-piece.md)
- [Whom a mirror admits](admission.md)
- [Two kinds of stream, and readers who never pause](streams-and-runs.md)
- [Reads during a broadcast, and a load that says who spoiled it](sharing-the-cores.md)
- [Sending by rank](sending-by-rank.md)
- [Why reads got slower, and letting requests gather](gathering-requests.md)
- [The same bytes for every client](same-bytes.md) (version 2)
- [How a mirror follows](mirror-following.md) (partly replaced)
- [A benchmark that can be trusted](trusted-benchmark.md), and what it measured over HTTP
- [Delivery when the cores are full](full-cores.md)
- [A relay is a mirror with a window](relay.md)
- [Scattered reads of old rounds, at a relay and a mirror](scattered-reads.md)
- [Other languages, by calls to a relay](other-languages.md)
- [A verifier in Solidity](solidity.md)
- [Datagram leases at a mirror](leases.md)
- [A million clients on one machine](a-million-clients.md)
- [Parked streams: the gate](parked-streams.md)
- [The keeper](keeper.md)
- [A million parked streams](a-million-streams.md)
- [Leases or streams](leases-or-streams.md): why both stay
- [Endless streams, which also bring seals](endless-streams.md), and why hearings lose nothing
- [Forty upstreams, of which three hurry](many-upstreams.md) (version 3)
- [Nobody is trusted for a place in a list](pins-and-lists.md)
- [One fetcher, which measures its link](one-fetcher.md) (version 3)
- [Refilling mirrors and members from servers that are not trusted](refilling-from-mirrors.md) (version 2)
- [Shielding members from readers](shielding-members.md)

## Readers
- [The lineage: how readers follow a change of members](lineage.md) (version 2)
- [One line for each server](go-client-lines.md): how the Go client queues reads, and drives feeds, leases and tiles
- [Dialling](dialling.md): names, addresses and forgotten connections, in Go and in Node
- [One hearing in the clients](clients-hearing.md): who must confirm an answer, and which clock says that a client is on time
- [A lineage that colluders have made long](long-lineages.md) (version 3)
- [Checking a long lineage in batches, and keeping it](keeping-the-lineage.md)
- [Stamps: one plan for each draw, through lost disks and handovers](stamps.md) (replaced)
- [Registering draws in blocks](registering-in-blocks.md) (version 3)
- [A chain for draws](chain-for-draws.md)
- [Postmarks](postmarks.md), and [on real machines](postmarks-in-five-regions.md)
- [Keeping every ticket](keeping-every-ticket.md)
- [Copies of an office's folder](copies-of-an-office.md)
- [Selling postmarked tickets, and orders that are safe to repeat](selling-postmarked-tickets.md)
- [What an ID leaves open](what-an-id-leaves-open.md) (version 3)
- [Claims with parts: series, batches and tickets](claims-with-parts.md)
- [Attacking tickets, leases and tiles](attacking-tickets-and-leases.md)
- [A crooked organiser](a-crooked-organiser.md)
- [Attacking the registry](attacking-the-registry.md) (version 3)
- [Checking registered draws from the outside](checking-draws-from-outside.md) (version 3)
- [Testing registration](testing-registration.md) (version 3)
- [How claims reach a block, and where they are kept](offering-claims.md) (version 3)
- [What a reader's program gets](public-surface.md) (version 2)
- [How the clients live with bad servers](client-hedging.md) (partly replaced)
- [When a mirror falls silent: a spare connection, or two requests](spare-connection.md) (version 2, replaced)
- [Why overloaded clients did not recover](overload.md) (version 2, replaced)
- [A client that follows two streams: which rules it needs](following.md) (replaced)
- [Feeds: one machine for following, and how many leases to hold](feeds.md)
- [The Go client as a driver of the rules for two streams](go-driver.md) (version 3)
- [What 40,000 real clients showed that the simulation had not](real-crowds.md) (version 3)
- [Two streams through `fetch`](typescript-streams.md): the TypeScript client (version 3)
- [The TypeScript client on feeds and tiles](typescript-feeds.md), and the embedded live view
- [Tiles](tiles.md): history as files, and many openings in one check
- [Exports](exports.md): history that can be checked again, and served by any web server
- [A year of history, measured](a-year-of-history.md)
- [Listing one organiser's draws](listing-draws.md)
- [Checking history](checking-history.md): years of rounds in batches, with guesses that gnark-crypto checks
- [Verifying a round in 5 ms in TypeScript](typescript-speed.md) (version 2)
- [A second verifier, from the specifications alone](second-verifier.md)
- [Dice and shuffles from a round](game-results.md)
- [Matches with hidden cards](hidden-cards.md)
- [Locking a file to a round](locked-files.md)
- [What a draw binds, and how it chooses](draw-design.md)
- [Rigged draws that looked fair](rigged-draws.md) (version 2)
- [Real lists, real games and private lists](real-lists.md)
- [Importing a list is a step of its own](importing-lists.md)
- [Saying how a file was read](saying-how-a-file-was-read.md), and verdicts that depend on no order
- [Reading what people see](reading-what-people-see.md)
- [Roles, counts, typed tickets, and bets at any size](asking-before-drawing.md)
- [Running a lotto](running-a-lotto.md)
- [Bonus balls, system bets and an index of tickets](bonus-balls.md)
- [Draws through the relay](draws-through-the-relay.md)
- [Strata from a manifest](strata.md)
- [Announcing an ID](announcing-an-id.md)
- [Ten million entrants](ten-million-entrants.md)
- [The page](page.md)
- [A browser's first value](first-value.md): a brief genesis, and what a round costs
- [Trimming the WebAssembly](trimming-mcl.md)
- [A whole draw on the page](draws-on-the-page.md) (version 2, partly replaced)
- [Draw IDs on the page](ids-on-the-page.md) (version 3)
- [Files, lists and the time on the page](files-and-time-on-the-page.md)

## Attacking it
- [The devnet: ports, children and the genesis time](devnet.md)
- [How to attack the cluster, and how to know that the attack could have won](fault-laboratory.md)
- [Running whole members in a seeded simulation](simulation.md) (version 2)
- [Checking handovers in the simulation and the model](checking-handovers.md)
- [Attacking stamps](attacking-stamps.md): why a note must be admitted before it is copied (version 2)
- [Attacking the members with their own keys](attacking-the-members.md)
- [Attacking an agreement whose order is left to chance](attacking-vouchers.md) (version 2)
- [Attacking the second agreement by reading it](attacking-version-2.md) (version 2)
- [Attacking the code that keeps and recovers history](attacking-the-store.md) (version 2)
- [Checking the tests that changed with the code](checking-the-changed-tests.md) (version 2)
- [Checking the promises, and the changed tests, after feeds](checking-feeds.md)
- [Checking the tests that final handovers and the one hearing replaced](checking-replaced-tests.md)
- [Testing the wiring by dropping its pieces](testing-the-wiring.md) (version 3)
- [Moving the servers' tests to a fake clock](tests-on-a-fake-clock.md)
- [Making CI quick](quick-ci.md), and then [CI from queues](ci-queues.md)
- [CI on eight cores](ci-on-eight-cores.md)
- [What could be deleted, and what had to stay](what-went.md)
- [A smaller product: the commands, draws and tickets](a-smaller-product-tools.md)
- [Running version 2 at full size](version-2-at-full-size.md) (version 2)
- [What a peer may cost: one upload budget, and a charge for raw bytes](link-budgets.md) (version 2)
- [Attacking the accounts and the fetcher](attacking-the-accounts.md) (version 3)
- [One account for each seat, and one for strangers](accounts.md) (version 3)
- [One valid dealing could have halted the beacon](cancelling-dealer.md)
- [How to show that a bit cannot be forced](bias-experiment.md) (both versions)
- [The bias experiment's controls: the same attacker against weakened beacons](bias-controls.md) (version 2)
- [What losing blocks tell the colluders](losing-blocks.md) (version 2)

## Operating it
- [What the margin counts](margin.md) (partly replaced)
- [A status that is safe to act on](trusting-status.md) (version 2)
- [What the status may claim](what-status-claims.md) (version 3)
- [An I/O error is damage](damage-in-small-files.md) (replaced)
- [A file that cannot be read is unknown](unreadable-files.md)
- [Running it for years](running-it.md)
- [Who may end a server](who-may-end-a-server.md)
- [A version, a package and an image](packaging.md)
- [When an answer is final for caches](final-for-caches.md)

## Reading it
- [What each version changed](versions.md)
- [What the promises traded](promises-traded.md), and [where each came from](promise-sources.md)
- [Where the documents disagreed](contradictions.md)
- [The open bugs in full](open-bugs.md)
- [Remainders that no test shows](remainders.md)
- [Folders and names, and the product's size](folders-and-names.md) (version 2)
- [A smaller product: the servers and the Go client](a-smaller-product-servers.md)
- [A newcomer's trial of the documents](newcomer-trial.md) (version 2)
- [A second trial: calls, exports, setting up and Solidity](second-trial.md)
- [A model's trial of the README and the architecture page](readers-trial.md)

## Bugs
Each bug of version 3 has a file, with how it showed, its cause, its fix, what that cost, and its test. Those that are not wholly fixed are also in
[the known issues](../README.md#known-issues).

| ID | what happened | state | found by |
| --- | --- | --- | --- |
| [M1](bugs/M1-old-disk-fork.md) | One old disk, two empty ones and 39 colluders gave a round two values | fixed in part | a tester |
| [M2](bugs/M2-resume-fork.md) | One resume gave a round two values, though the command said that it took more | fixed | a tester |
| [M3](bugs/M3-empty-disk-halt.md) | With 39 members down, one empty disk stopped the beacon | fixed in part | a tester |
| [M4](bugs/M4-shunned-member.md) | Colluders kept a member from ever replacing its record | fixed | a tester |
| [M5](bugs/M5-quiet-pause.md) | The scenario quiet-pause asked larger committees for what the protocol forbids | fixed | a tester |
| [M6](bugs/M6-second-ballot.md) | A member with an old disk could sign a second ballot | fixed | a tester |
| [M7](bugs/M7-resumes-at-two-heights.md) | The test that loses every record halted after the advised resumes | not a bug | a tester |
| [K1](bugs/K1-two-empty-disks-in-a-halt.md) | In a halt, two members with empty disks took rounds back | fixed | a tester |
| [K2](bugs/K2-refused-block-stops-height.md) | With a motion pending, links that failed and came back stopped agreement for good | fixed | a tester |
| [K3](bugs/K3-read-error-in-heights.md) | One failed listing of the heights folder ended a running member | fixed | a tester |
| [K4](bugs/K4-members-take-turns.md) | Rounds were published in a halt, by members that were never up together | fixed in part | a tester |
| [TM1](bugs/TM1-paused-members-take-turns.md) | Paused members that took turns published rounds deep in a halt | fixed | a tester |
| [K5](bugs/K5-newcomer-takes-latest-back.md) | A newcomer on a disk one round old took `latest` back | fixed | a tester |
| [K6](bugs/K6-lost-cue.md) | The chain halted if all data folders were lost while agreement was behind | fixed | a tester |
| [K7](bugs/K7-old-disk-denies-seal.md) | A member on an old disk denied a seal that it had served | fixed | a tester |
| [K8](bugs/K8-leftover-shares.md) | What a crash left of one block could pass for another block's shares and claims | fixed | a tester |
| [K9](bugs/K9-unreadable-renewed-keys.md) | A folder of renewed keys that could not be read was taken for an empty one | fixed | a tester |
| [K10](bugs/K10-flipped-bit-ends-member.md) | One flipped bit in an old key file ended a running member | fixed | a tester |
| [K11](bugs/K11-months-read-as-minutes.md) | A mirror that was to keep shares for "6m" kept them for six minutes | fixed | a tester |
| [C1](bugs/C1-moved-keys-folder.md) | Taking a seat back on the same server erased the new keys | fixed | a tester |
| [C2](bugs/C2-motion-without-a-quorum.md) | One member could carry a motion that submit had refused, and end the chain | fixed | a tester |
| [C3](bugs/C3-term-from-a-server.md) | One lying upstream put the renewal after a theft off by a term | fixed | a tester |
| [C4](bugs/C4-alarm-ends.md) | The alarm for a stolen seat ended by itself | fixed | a tester |
| [C5](bugs/C5-leaver-keeps-keys.md) | A leaver that was down for a short while never erased its keys | fixed | a tester |
| [C6](bugs/C6-padded-motion.md) | Approvals that do not count made a motion too long | fixed | a tester |
| [CM1](bugs/CM1-empty-flag-skips-a-check.md) | An empty flag turned its check off | fixed | a tester |
| [CM2](bugs/CM2-old-latest-hides-a-slow-clock.md) | One mirror that was behind hid a slow clock from draw commit | fixed | a tester |
| [CM3](bugs/CM3-unbound-list-called-misuse.md) | A list that the plan did not bind was called misuse | fixed | a tester |
| [CM4](bugs/CM4-first-runs-race-for-the-key.md) | First runs of draw commit raced to make the key | fixed | a tester |
| [CM5](bugs/CM5-status-blames-the-address.md) | With every member down, status blamed the address of a mirror | fixed | a tester |
| [CM6](bugs/CM6-killed-renewal-leaves-keys.md) | Keys that a killed renewal had left stopped the lines of the runbook | fixed | a tester |
| [CM7](bugs/CM7-three-slips-in-the-guides.md) | Three slips in the guides | fixed | a tester |
| [UC1](bugs/UC1-lost-decision-returns.md) | The runbook's steps for a lost block left the chain halted | fixed | a tester |
| [UC2](bugs/UC2-retired-mirror-denies-handovers.md) | A retired mirror that had lost its lineage said that there had been no handover | fixed | a tester |
| [CM9](bugs/CM9-resume-replaces-a-readers-handover.md) | A resume replaced a handover that a reader held | fixed | a tester |
| [D1](bugs/D1-wipe-of-last-copy.md) | status allowed wiping the only holder of some history | fixed | a tester |
| [D2](bugs/D2-empty-backup.md) | The backup of the keys in the guide could be empty, and succeed | fixed | a tester |
| [D3](bugs/D3-restore-misses-a-mirror.md) | restore said that nothing was missing, without having heard a slower mirror | fixed | a tester |
| [D4](bugs/D4-damaged-inode.md) | One bad bit in an inode stopped a member at every start | fixed | a tester |
| [D5](bugs/D5-files-of-version-2.md) | Sound files of version 2 were called damaged or lost | fixed | a tester |
| [D6](bugs/D6-old-folder-takes-back.md) | An old folder took back a draw's result, and the lineage | fixed | a tester |
| [D7](bugs/D7-lost-seal-blocks-upgrades.md) | One seal that nobody had blocked every upgrade | fixed | a tester |
| [D8](bugs/D8-key-without-checksum.md) | A damaged key was taken for another key | fixed | a tester |
| [O1](bugs/O1-margin-of-one-committee.md) | status allowed stopping a member by the margin of only one of two committees | fixed | a tester |
| [O2](bugs/O2-waiting-motion-blocks-all.md) | A motion that had to wait kept every other motion out | fixed | a tester |
| [O3](bugs/O3-renewal-dropped-silently.md) | The replacement of an operator key was dropped, and every tool reported success | fixed | a tester |
| [O4](bugs/O4-small-faults-of-the-tools.md) | status passed at a member whose seat was taken, and the yearly renewal could destroy the new backup | fixed | a tester |
| [O5](bugs/O5-restored-keys-called-replaced.md) | A member restored from a good backup said that its keys were replaced | fixed | a tester |
| [OP1](bugs/OP1-doctored-folder-called-valid.md) | `audit` called a doctored data folder valid, and its member then served a wrong value | fixed | a tester |
| [OP2](bugs/OP2-restore-gives-up-at-a-handover.md) | After a halt at a handover, `restore` gave up if one of its mirrors was behind | fixed | a tester |
| [OQ1](bugs/OQ1-pipe-beside-the-store.md) | `audit` vouched for a folder with a pipe or a link beside its store | fixed | a tester |
| [OQ2](bugs/OQ2-scrub-walks-a-gap.md) | An index in an audited folder made the scrub spin for good | fixed | a tester |
| [UD2](bugs/UD2-index-claims-a-vast-span.md) | An index that claimed a vast span made `audit` or `restore` spin for good | fixed | a tester |
| [UF4](bugs/UF4-audit-passes-a-marked-folder.md) | An audit called a folder valid that its member had marked as forged | fixed | a review |
| [S1](bugs/S1-one-word.md) | A mirror on an old folder believed its upstreams, and took rounds back | fixed | a tester |
| [S2](bugs/S2-echo.md) | Two mirrors that followed each other kept a false halt alive | fixed | a tester |
| [S3](bugs/S3-wrong-clock-at-start.md) | A wrong clock at a mirror's start took rounds back, or left it at 503 | fixed | a tester |
| [S4](bugs/S4-stream-skips.md) | A paused reader's stream skipped a round | fixed | a tester |
| [S5](bugs/S5-switching-protocols.md) | A server that answered 101 hung whoever had asked it | fixed | a tester |
| [S6](bugs/S6-full-port.md) | Idle strangers kept mirrors out of a member's public port | fixed | a tester |
| [S7](bugs/S7-two-handovers.md) | One stranger stopped a mirror when two handovers came close together | fixed | a tester |
| [S8](bugs/S8-hung-sources.md) | Hung upstreams made a mirror's refill take minutes or hours | fixed | a tester |
| [S9](bugs/S9-many-headers.md) | Short headers took a mirror to 1.7 GiB | fixed | a tester |
| [S10](bugs/S10-swollen-status.md) | Hostile upstreams swelled a mirror through its status | fixed | a tester |
| [S11](bugs/S11-behind-nginx.md) | Behind nginx, one network shut every newcomer out | fixed | a tester |
| [S12](bugs/S12-seal-hole.md) | A true block from far ahead held a mirror up | fixed | a tester |
| [S13](bugs/S13-dropped-claims.md) | Upstreams that dropped claims kept draws out for many blocks | fixed | a tester |
| [S14](bugs/S14-members-take-back.md) | Members that were emptied, paused or cut off denied public rounds | fixed | a review |
| [G1](bugs/G1-endless-lineage.md) | One mirror with no key hung a watch and a registration for ever | fixed | a tester |
| [G2](bugs/G2-false-not-yet.md) | A published round was called unpublished on one mirror's word | fixed | a tester |
| [G3](bugs/G3-retired-keys.md) | Retired keys made a client give a forged round, though honest mirrors were listed | fixed in part | a tester |
| [G4](bugs/G4-watch-falls-behind.md) | After one pause, a watch fell ever further behind | fixed | a tester |
| [G5](bugs/G5-committees-cut-short.md) | One mirror cut the list of committees short | fixed | a tester |
| [G6](bugs/G6-silent-mirrors.md) | Silent mirrors made reads fail while good ones were idle | fixed | a tester |
| [G7](bugs/G7-burst-of-reads.md) | A burst of reads fails though every mirror is well | fixed in part | a tester |
| [G8](bugs/G8-two-streams.md) | Mirrors that held rounds back delayed a watcher for over 5 s | fixed | a tester |
| [G9](bugs/G9-escape-codes.md) | A mirror could write escape codes to the reader's terminal | fixed | a tester |
| [G10](bugs/G10-lookahead.md) | The lookahead ignored a motion that had changed it | fixed | a tester |
| [G11](bugs/G11-costly-certificates.md) | Costly certificates made a new client's read take seconds | fixed | a tester |
| [T1](bugs/T1-hash-in-the-address.md) | A link made a plan that came after its round green | fixed | a tester |
| [TA1](bugs/TA1-shorter-lookahead-stops-blocks.md) | A shorter lookahead stopped the registration of draws for as long as it took off | fixed | a tester |
| [TB1](bugs/TB1-page-prefers-a-receipts-round.md) | At a draw's own address, the page showed a forged receipt's winner in green | fixed | a tester |
| [TC1](bugs/TC1-restore-takes-a-forged-history.md) | A restore, and an emptied member, stored a forged history beside a prompt honest mirror | fixed | a tester |
| [T2](bugs/T2-private-hands-out-names.md) | An organiser who chose Private was handed a link with every name | fixed | a tester |
| [TB2](bugs/TB2-unbound-bets-pass.md) | Any file of bets passed the check, if the plan bound none | fixed | a tester |
| [TC2](bugs/TC2-doctor-blind-on-every-interface.md) | With `http = ":7401"`, the doctor passed in a halt and changes could not be drafted | fixed | a tester |
| [T3](bugs/T3-kept-draws-lost.md) | The page overwrote or dropped a kept draw, and registered a forgotten one | fixed | a tester |
| [TB3](bugs/TB3-commit-removes-the-plan-that-counts.md) | A commit that lost to a rival removed the registered plan | fixed | a tester |
| [TC3](bugs/TC3-retired-mirror-denies-rounds.md) | A retired mirror denied published rounds, and called a drawn draw pending | fixed | a tester |
| [T4](bugs/T4-salt-says-absent.md) | A changed salt told the winner that she was not on the list | fixed | a tester |
| [TB4](bugs/TB4-look-up-beside-a-receipt.md) | With a receipt loaded, Look up looked nothing up | fixed | a review |
| [TC4](bugs/TC4-backups-shredded-before-the-seat.md) | The runbook shredded the only copy of the seated keys | fixed | a tester |
| [T5](bugs/T5-node-crash.md) | One mirror ended the process of a client in Node 20 | fixed | a tester |
| [TB5](bugs/TB5-go-verify-ignores-a-list.md) | Go's Verify ignored a list that the plan did not bind | fixed | a review |
| [T6](bugs/T6-one-mirror-voids-a-draw.md) | One hostile mirror made a draw void in TypeScript | fixed | a tester |
| [TB6](bugs/TB6-page-closes-by-a-slow-clock.md) | The page chose a closing time by the browser's clock alone | fixed | a review |
| [UF3](bugs/UF3-page-forgets-a-shown-round.md) | The page closed a draw by a slow clock, though it had shown a later round | fixed | a review |
| [T7](bugs/T7-look-ups-spend-retries.md) | Look-ups spent the retries that reads needed | fixed | a tester |
| [TB7](bugs/TB7-page-registers-a-half-edited-form.md) | The page registered a form that was edited while it waited for the mirror | fixed | a review |
| [T8](bugs/T8-reads-queue.md) | Reads queued without bound in TypeScript | fixed | a tester |
| [TB8](bugs/TB8-latest-older-than-a-transcript.md) | The latest round could be older than a transcript that the client had given | fixed | a review |
| [T9](bugs/T9-committee-guards-the-chain.md) | A given committee did not guard the client's chain | fixed | a tester |
| [T9b](bugs/T9b-page-remembered-committee.md) | The committee that the page remembered did not guard its checks | fixed | a tester |
| [TB9](bugs/TB9-kept-forged-seal.md) | A client that held a forged seal called true rounds invalid | fixed | a review |
| [T10](bugs/T10-lineages-compared-too-seldom.md) | Retired keys fooled the TypeScript client, though an honest mirror was listed | fixed in part | a tester |
| [T11](bugs/T11-watch-stays-behind.md) | A TypeScript watch that had fallen behind stayed behind | fixed | a tester |
| [T12](bugs/T12-clock-set-back.md) | A clock that was set back made a long wait late | fixed | a tester |
| [T13](bugs/T13-name-like-json.md) | An entrant's name turned an honest draw red | fixed | a tester |
| [W1](bugs/W1-first-entrant-dropped.md) | The page left the first entrant out of a list with no titles | fixed | a tester |
| [LM1](bugs/LM1-row-like-an-entrant.md) | A row that is shaped like an entrant is drawn | fixed for workbooks; a limit in plain text | a tester |
| [PH4](bugs/PH4-role-taken-for-a-title.md) | An entrant with a role was taken for the header | fixed | a tester |
| [PH5](bugs/PH5-counts-are-drawn.md) | The counts of groups were drawn | fixed | a tester |
| [PH6](bugs/PH6-typed-tickets-and-broken-cells.md) | Typed tickets were ignored, and a pasted cell gave two entrants | fixed | a tester |
| [US3](bugs/US3-bonus-and-system-bets-get-no-class.md) | A bonus game's bets and system bets got no class | fixed | a tester |
| [LT1](bugs/LT1-tickets-and-strata-merge-unasked.md) | Two tickets, or two strata, became one unasked | fixed | a tester |
| [LT2](bugs/LT2-relay-trusts-an-announcement.md) | The relay did not compare an announcement with the mirrors' | fixed | a tester |
| [US2](bugs/US2-large-file-of-bets-is-not-checked.md) | A large file of bets was bound unchecked | fixed | a tester |
| [PG1](bugs/PG1-header-drawn.md) | A header or a footer was drawn | fixed | a tester |
| [PG2](bugs/PG2-one-word-chooses-the-column.md) | One known word chose the wrong column | fixed | a tester |
| [DT6](bugs/DT6-tickets-after-row-1000.md) | Tickets were ignored if the first 1,000 rows held 1 | fixed | a tester |
| [PU4](bugs/PU4-date-as-tickets.md) | An East Asian date counted as 46,024 tickets | fixed | a tester |
| [DT10](bugs/DT10-formula-row-vanishes.md) | A formula with no stored value vanished (also PU3) | fixed | a tester |
| [DT11](bugs/DT11-ditto-marks.md) | Two ditto marks swallowed the entrants between them | fixed | a tester |
| [PU8](bugs/PU8-unread-cells.md) | Cells that a library could not read were empty (also PU16) | fixed | a tester |
| [PU9](bugs/PU9-hidden-first-row.md) | Go missed a hidden first row | fixed | a tester |
| [DT7](bugs/DT7-hidden-row-passes.md) | A checker said nothing of a hidden row that counted | fixed | a tester |
| [DT8](bugs/DT8-json-hides-dropped-rows.md) | `verify --json` did not show a dropped entrant | fixed | a tester |
| [DT9](bugs/DT9-formula-in-results.md) | An entrant's name ran as a formula in the table of results | fixed | a tester |
| [DT12](bugs/DT12-typescript-reads-otherwise.md) | TypeScript read workbooks otherwise than Go (also PU5, PU6, PU7 and half of KB7) | fixed | a tester |
| [PG8](bugs/PG8-cells-not-as-shown.md) | A workbook's cells were not read as they are shown (also DT13) | fixed | a tester |
| [DT14](bugs/DT14-honest-bets-invalid.md) | An honest lotto was invalid with its own file of bets | fixed | a tester |
| [DT20](bugs/DT20-small-workbook-takes-gigabytes.md) | A workbook of 5 KB took 3 GiB | fixed | a tester |
| [PG9](bugs/PG9-sound-list-refused.md) | A plain list of eight was refused | fixed | a tester |
| [PG3](bugs/PG3-record-names-losers.md) | A private raffle's printed record named losers | fixed | a tester |
| [PG4](bugs/PG4-late-draw-green.md) | A late draw was green from its receipt | fixed | a tester |
| [PG5](bugs/PG5-forged-files-checked.md) | Forged files were called checked | fixed | a tester |
| [PG6](bugs/PG6-honest-draw-rigged.md) | An honest draw was called rigged | fixed | a tester |
| [PG7](bugs/PG7-time-between-rounds.md) | The page and `get` gave different rounds for one time | fixed | a tester |
| [PG10](bugs/PG10-no-time-to-publish.md) | The default closing time could be 0 s away | fixed | a tester |
| [PG11](bugs/PG11-private-list-public-name.md) | A private list was saved under a public name | fixed | a tester |
| [PG12](bugs/PG12-second-proofs-hide.md) | A second true file of proofs hid an entrant | fixed | a tester |
| [NC1](bugs/NC1-lotto-told-to-draw-again.md) | An honest lotto was told to draw again | fixed | a tester |
| [PG13](bugs/PG13-smaller-faults-of-the-page.md) | Smaller faults of the page | partly fixed | a tester |
| [KB6](bugs/KB6-guesses-at-private-data.md) | Hashes confirm guesses at private data | open | a review |
| [XL1](bugs/XL1-formats-fool-the-checker.md) | Formats disguised a row from the checker | partly fixed | a tester |
| [TO1](bugs/TO1-tar-of-two-chains.md) | `keys destroy` shredded another chain's keys in the same archive | fixed | a tester |
| [TG3](bugs/TG3-buyer-accepts-a-drawn-ticket.md) | A buyer with a slow clock accepted a ticket that was drawn | fixed | a tester |
| [TO5](bugs/TO5-formats-still-disguise-tickets.md) | Formats with a comma, a point or a condition still disguised a row | fixed | a tester |
| [TG1](bugs/TG1-lock-keeps-the-old-lookahead.md) | After a motion, locks went by the first lookahead | fixed | a tester |
| [TG4](bugs/TG4-calls-and-libraries-differ.md) | A relay misread null, and TypeScript refused a small weight | fixed | a tester |
| [XL2](bugs/XL2-formatted-tickets-ignored.md) | Tickets in a format were ignored | fixed | a tester |
| [XL3](bugs/XL3-released-plan-invalid.md) | A released plan was invalid with its own file | fixed | a tester |
| [LM2](bugs/LM2-entrant-like-a-sum.md) | A file passes with an entrant who looks like a sum | fixed | a tester |
| [W2](bugs/W2-total-row-drawn.md) | A "Total" row was drawn, and a column of tickets was ignored | fixed | a tester |
| [W3](bugs/W3-list-sent-unseen.md) | `draw commit` showed its reading of the list only as it sent it | fixed | a tester |
| [W4](bugs/W4-stalled-registration.md) | One lying mirror stalled a registration | fixed | a tester |
| [W5](bugs/W5-register-oversleeps.md) | Register slept through its window | fixed | a tester |
| [W6](bugs/W6-dropped-claims.md) | Mirrors that dropped claims made a draw late or void | fixed | a tester |
| [W7](bugs/W7-old-look-ups.md) | A flood hid draws that are over four hours old | fixed | a tester |
| [W8](bugs/W8-hostile-file-memory.md) | A hostile file of 20 MB took a checker gigabytes | fixed | a tester |
| [W9](bugs/W9-empty-key-or-plan.md) | A killed `draw commit` left an empty file that stopped every later run | fixed | a tester |
| [W10](bugs/W10-zero-id.md) | With the ID of all zeros, an unregistered receipt was called proved | fixed | a tester |
| [RD1](bugs/RD1-look-ups-crowd-themselves-out.md) | A burst of look-ups of old draws failed at a good and idle mirror | fixed | a tester |
| [RD2](bugs/RD2-green-beside-an-unchecked-file.md) | The page was green beside a changed receipt or list | fixed | a tester |
| [RD3](bugs/RD3-slow-clock-sleeps-through.md) | With a slow clock, a TypeScript wait slept through its round | fixed | a tester |
| [RD4](bugs/RD4-survey-before-the-search.md) | Beside silent mirrors, a new TypeScript client had its first round after 5.5 s | fixed | a tester |
| [RD5](bugs/RD5-genesis-teaches-patience.md) | Mirrors that gave the genesis slowly cost a new client's read 2.5 s | fixed | a tester |
| [RE1](bugs/RE1-reads-wait-behind-look-ups.md) | In TypeScript, a burst of look-ups held up reads of rounds | fixed | a tester |
| [RE2](bugs/RE2-hidden-page-with-a-slow-clock.md) | With a slow clock, a wait in a hidden page is late | fixed | a tester |
| [BL1](bugs/BL1-one-link-left.md) | A member with one link left cannot confirm a block that it missed | open | the simulation |
| [LS1](bugs/LS1-neighbour-who-leaves.md) | Neighbours who leave with their leases stall a mirror's copies | open | a reviewer |
| [RE3](bugs/RE3-flood-hides-old-draws.md) | A flood of look-ups can keep a reader from an old draw | open | a tester |
| [RL1](bugs/RL1-hearing-by-a-fast-clock.md) | A hearing of lineages that was held by a fast clock counted as fresh for too long | fixed | a review |
| [RL3](bugs/RL3-null-for-no-list.md) | TypeScript refused a sound receipt if the caller gave null for its list | fixed | a review |
| [R6](bugs/R6-not-yet-in-go.md) | The Go client said "not yet" on the word of the mirrors that held its streams | fixed | the promise check |
| [R6b](bugs/R6b-not-yet-in-typescript.md) | The TypeScript client said "not yet" on the word of one mirror | fixed | the promise check |
| [R7](bugs/R7-slow-link.md) | On a slow link, the first round took 15 s or more | fixed | the promise check |
| [R10](bugs/R10-slow-reads-in-typescript.md) | With bad mirrors, a TypeScript read took over 5 s | fixed | the promise check |
| [R12](bugs/R12-crowd-collapses.md) | A crowd of Go clients that was short of cores stayed late for minutes | fixed in part | the promise check |
| [R13](bugs/R13-stuck-stream-speaks.md) | A stuck stream made a Go client report a halt that was none | fixed | a review |
| [R14](bugs/R14-liar-covers-for-last-stream.md) | One prompt liar kept a Go client from finding that its last stream was stuck | fixed | a review |
| [R15](bugs/R15-owed-handshake-wasted.md) | A mirror that won one read could make the next take 12 s | fixed | a review |
| [R16](bugs/R16-opening-passes-for-comparison.md) | A stream's opening could pass for a comparison of lineages | fixed | a review |
| [R17](bugs/R17-distant-mirror-not-heard.md) | A distant honest mirror was never heard on old blocks that were read seldom | fixed | a review |
| [R18](bugs/R18-furthers-crowd-the-seconds.md) | Further streams competed with second streams that were running late | fixed | the promise check |
| [N1](bugs/N1-stale-committees.md) | TypeScript listed a retired committee as the newest | fixed | a tester |
| [N2](bugs/N2-pending-on-one-word.md) | TypeScript called a registered draw pending, though a listed mirror had it | fixed | a tester |
| [N3](bugs/N3-valid-certificates-refused.md) | The Go client refused honest mirrors whose certificates had large keys | fixed | a tester |
| [N4](bugs/N4-wait-starved-by-the-past.md) | A caller in the past kept another from ever getting its round | fixed | a tester |
| [N5](bugs/N5-burst-believes-one-liar.md) | A burst of reads believed one mirror that feigned a halt | fixed | a tester |
| [N6](bugs/N6-halt-blocks-the-past.md) | In a halt, calls of `latest` held up reads of the past in TypeScript | fixed | a tester |
| [N7](bugs/N7-misdirected-request.md) | One mirror that answered 421 hung the TypeScript client for good | fixed | a tester |
| [L1](bugs/L1-reads-at-500-a-second.md) | A test of reads had lost its case of 500 a second | fixed | a review |
| [L2](bugs/L2-honest-mirror-lost.md) | Liars could push out an honest mirror that a client had found | fixed | a review |
| [L3](bugs/L3-three-withhold.md) | Three of eight mirrors that held rounds back delayed a crowd for 5.7 s | fixed | a review |
| [L4](bugs/L4-nine-silent-servers.md) | Nine silent mirrors cost a TypeScript wait 10.5 s, and its test had been eased | fixed | a review |
| [L5](bugs/L5-mount-namespaces.md) | Another program's mount namespace failed CI's disk scenarios | fixed | a review |
| [L6](bugs/L6-tests-on-busy-cores.md) | Three tests failed by chance | fixed | a review |
| [L7](bugs/L7-firefox-test-raced-its-draw.md) | Two tests of the page raced their own draws | fixed | a tester |
| [L8](bugs/L8-new-lane-closed-with-the-old.md) | A test of the links failed about once in 500 runs | fixed | CI |
| [L9](bugs/L9-mirror-not-yet-level.md) | The page's tests asked a mirror that had not yet caught up | fixed | CI |
| [L10](bugs/L10-clock-set-back.md) | A caller's clock that was set back made a comparison of lineages last longer | fixed | a review |
| [L11](bugs/L11-refusal-crosses-its-round.md) | A refusal that crossed its round was held against an honest mirror | fixed | a tester |
| [L12](bugs/L12-last-stream-stuck.md) | A client's last stream could hide rounds that its mirror had | fixed | a tester |
| [L13](bugs/L13-lingering-streams-compare.md) | Streams that nobody waited on began comparisons of lineages | fixed | a tester |
| [L14](bugs/L14-voucher-never-made.md) | The attacker of worst-order choked on its own flood, and hid no voucher | fixed | CI |
| [L15](bugs/L15-handshakes-at-their-limit.md) | A count of connections left no room for the further streams | fixed | a developer |
| [L16](bugs/L16-beacon-taken-back-too-soon.md) | A test took the beacon back before every mirror had seen its round | fixed | a tester |
| [L17](bugs/L17-liars-sign-by-luck.md) | The liars of replace-all signed wrongly only by luck | fixed | CI |
| [AC1](bugs/AC1-feigned-backlog.md) | Mirrors that feigned the end of a halt made a read take 6.5 s | fixed | a tester |
| [AE1](bugs/AE1-nginx-tests-need-more.md) | The tests of nginx failed on machines with few files or no stream module | fixed | a tester |
| [AG1](bugs/AG1-request-never-sent.md) | A mirror that never got the request counted as asked | fixed | a tester |
| [UF2](bugs/UF2-look-up-never-sent.md) | A busy Go client called a registered draw pending, without having asked the good mirror | fixed | a review |
| [AO1](bugs/AO1-chain-made-twice.md) | resume let a chain be made twice | fixed | a tester |
| [AP1](bugs/AP1-firefox-without-cookies.md) | The page did nothing in a Firefox that blocks all cookies | fixed | a tester |
| [AQ1](bugs/AQ1-paused-mirror-takes-a-fork.md) | A mirror that had been paused took a forged history, beside a prompt honest upstream | fixed | a tester |
| [AS1](bugs/AS1-proved-round-denied.md) | A mirror denied rounds that its upstream had just proved | fixed | a tester |
| [AT1](bugs/AT1-pause-spends-the-grace.md) | A busy caller let retired keys fool the TypeScript client | fixed | a tester |
| [AW1](bugs/AW1-challenge-gives-a-false-conflict.md) | A server without keys could stop a client with a false conflict | fixed | a tester |
| [AX1](bugs/AX1-retired-keys-swap-a-certificate.md) | A retired quorum's keys could give a round other bytes, though not another value | fixed | a tester |
| [AC2](bugs/AC2-slow-clock-old-latest.md) | After a pause, a Go client with a slow clock gave an old round as the latest | fixed | a tester |
| [AE2](bugs/AE2-nginx-does-not-start.md) | The shipped nginx did not start on Debian | fixed | a tester |
| [AG2](bugs/AG2-comparison-dropped.md) | A first wait dropped a slow mirror from the comparison of lineages | fixed | a tester |
| [AO2](bugs/AO2-spare-overlooked.md) | A lack of descriptors made a store overlook its spare | fixed | a tester |
| [AP2](bugs/AP2-conflict-called-an-interruption.md) | `draw run` called a conflict of lineages an interruption | fixed | a tester |
| [AQ2](bugs/AQ2-forgery-beside-the-keys.md) | A fooled member served forged rounds again once its operator had done as it said | fixed | a tester |
| [AS2](bugs/AS2-clock-set-right.md) | A clock that was slow at the start let a server take rounds back after it had been set right | fixed | a tester |
| [AT2](bugs/AT2-stale-on-one-word.md) | TypeScript called a healthy beacon stale on the word of one mirror | fixed | a tester |
| [AW2](bugs/AW2-leftover-list-makes-red.md) | The last draw's list made a sound lotto red | fixed | a tester |
| [AX2](bugs/AX2-seal-in-memory-keeps-rounds-out.md) | A seal in a client's memory kept out every round of its block | fixed | a tester |
| [AC3](bugs/AC3-first-reads-in-a-halt.md) | A Go client's first reads in a halt took 4 s, and a test had been eased to allow it | fixed | a tester |
| [AE3](bugs/AE3-ipv4-at-an-ipv6-port.md) | On a port for both kinds of address, nginx took all IPv4 readers for one network | fixed | a tester |
| [AP3](bugs/AP3-older-pages-committee.md) | With no mirror, a committee that an older page had remembered guarded nothing | fixed | a tester |
| [AQ3](bugs/AQ3-forged-removal-erases-keys.md) | A forged removal made a member erase its keys | fixed | a tester |
| [AS3](bugs/AS3-before-round-1.md) | An emptied member whose clock stood before the genesis denied every round | fixed | a tester |
| [AT3](bugs/AT3-wait-sits-out-a-silent-mirror.md) | One silent mirror made a TypeScript wait over 4 s late | fixed | a tester |
| [AX3](bugs/AX3-resume-trusts-a-cut-off-mirror.md) | A resume on the word of a mirror that had been cut off gave a round two values | fixed | a tester |
| [AC4](bugs/AC4-watch-outruns-its-stream.md) | A watch could dial for a range that its streams were bringing, and a test failed by chance | fixed | a tester |
| [AE4](bugs/AE4-short-connections-stall-nginx.md) | Short connections from one address stalled nginx, on a machine without TCP timestamps | fixed | a tester |
| [AO4](bugs/AO4-removal-puts-heights-off.md) | Colluders could use a pending removal to make every height outlast its block | fixed | a tester |
| [AP4](bugs/AP4-conflict-in-another-tab.md) | A conflict that one tab had found did not stop the others | fixed | a tester |
| [AQ4](bugs/AQ4-short-list-lowers-f.md) | A short list of peers lets fewer thieves end a member | fixed | a review |
| [AS4](bugs/AS4-longer-lookahead.md) | An old folder took a seal back after a motion had lengthened the lookahead | fixed | a tester |
| [AT4](bugs/AT4-denied-reads-hold-the-line.md) | Reads that waited for a silent mirror held up all others in TypeScript | fixed | a tester |
| [OT5](bugs/OT5-destroy-takes-waiting-keys.md) | `keys destroy` shredded the last copy of a waiting renewal's keys | fixed | a tester |
| [OT13](bugs/OT13-hidden-copy-of-keys.md) | A killed backup left a hidden copy of the keys | fixed | a tester |
| [OT12](bugs/OT12-setup-cannot-be-repeated.md) | A setup that failed while it made the keys could not be run again | fixed | a tester |
| [KB8](bugs/KB8-export-over-a-damaged-tile.md) | A repeated export succeeded over a damaged tile | fixed | a review |
| [DR7](bugs/DR7-unsafe-resume.md) | A resume that was enough for a fork was only warned of, and in a split not even that | fixed | a review |
| [DR5](bugs/DR5-growth.md) | Growth handed an old quorum to those that may collude | fixed | a review |
| [OT1](bugs/OT1-collector-chooses-addresses.md) | The collector could choose everybody's address | fixed | a tester |
| [OT2](bugs/OT2-new-unit-loses-second-disk.md) | A new unit lost the right to write on a second disk | fixed | a tester |
| [OT3](bugs/OT3-going-back-in-the-first-vote.md) | Going back during the first vote after an upgrade stopped agreement | fixed | a tester |
| [OT4](bugs/OT4-steps-break-the-old-release.md) | After the upgrade's first steps, the old release no longer started | fixed | a tester |
| [OT6](bugs/OT6-health-of-another-chain.md) | `health` and `status` passed another chain's server | fixed | a tester |
| [OT7](bugs/OT7-restore-of-another-backup.md) | `keys restore` took the other chain's backup | fixed | a tester |
| [OT10](bugs/OT10-setup-leaves-the-old-port.md) | On older settings, a new address left the port as it was | fixed | a tester |
| [OT11](bugs/OT11-genesis-under-a-umask.md) | Under a strict umask, the member could not read its genesis | fixed | a tester |
| [KB31](bugs/KB31-dropped-protocol.md) | A release that has dropped the protocol in force would start | not a bug | a review |
| [AX4](bugs/AX4-doctor-passes-another-chain.md) | The doctor passed a data folder of another chain | fixed | a tester |
| [AE5](bugs/AE5-short-streams-slow-nginx.md) | Short streams from one address used up nginx's ports to a mirror | fixed | a tester |
| [AO5](bugs/AO5-backup-over-a-backup.md) | A backup that failed had emptied the one before it | fixed | a tester |
| [AP5](bugs/AP5-list-named-json.md) | An honest list whose file's name ended in `.json` turned its draw red | fixed | a tester |
| [AQ5](bugs/AQ5-replaced-handover-fools.md) | A handover that a resume replaced fools an empty member | fixed | a review |
| [FO1](bugs/FO1-member-hearing-by-a-fast-clock.md) | A member's hearing that was held by a fast clock counted as fresh for too long | fixed | a review |
| [FO2](bugs/FO2-frozen-clock-holds-no-hearing.md) | A server that woke with its clock unmoved held no hearing | fixed | a review |
| [AS5](bugs/AS5-conflict-without-a-total.md) | TypeScript missed a conflict with a server that named no total | fixed | a review |
| [AT5](bugs/AT5-fresh-round-refused.md) | TypeScript failed to read a round that it had just been given | fixed | a tester |
| [AX5](bugs/AX5-runbook-tests-fail-by-chance.md) | Tests of the runbook's last step could fail on a busy machine | fixed | a tester |
| [AP6](bugs/AP6-dry-run-shows-an-id.md) | A dry run showed an ID with no word that it would not be the draw's | fixed | a tester |
| [AT6](bugs/AT6-421-keeps-the-program-alive.md) | One mirror kept a program in Node from exiting | fixed | a tester |
| [AX6](bugs/AX6-resume-races-its-member.md) | A resume could end its member, and be lost, if another operator resumed at the same moment | fixed | a tester |
| [AT7](bugs/AT7-mark-hides-a-race.md) | The mark of an open bug could hide a data race | fixed | a review |
| [B1](bugs/B1-pause-spends-the-wait.md) | A pause of the Go client let retired keys fool it | fixed | a tester |
| [BK1](bugs/BK1-cues-pass-leftovers.md) | The cues carried the second copy's head past what a crash had left | fixed | a tester |
| [BS1](bugs/BS1-read-error-hides-a-write.md) | A passing read error hid a write, or a whole file | fixed | a tester |
| [B2](bugs/B2-lineage-asked-after-an-hour.md) | The Go client waited an hour to ask again for a lineage | fixed | a tester |
| [BK2](bugs/BK2-unreadable-keys-end-member.md) | A member that could not read its renewed keys stopped for good | fixed | a tester |
| [BS2](bugs/BS2-no-total-counted-as-compared.md) | A server that named no total counted as compared for a day | fixed | a tester |
| [B3](bugs/B3-proxy-by-address.md) | The Go client refused an HTTPS proxy that was named by its address | fixed | a tester |
| [B4](bugs/B4-two-links-one-name.md) | The page saved a public and a private link under one name | fixed | a tester |
| [B5](bugs/B5-committee-skips-the-comparison.md) | The option `committee` made the TypeScript client skip honest lineages | fixed | a tester |
| [E1](bugs/E1-heights-at-handover.md) | A passing read error at a handover ended a member | fixed | a tester |
| [E2](bugs/E2-past-fails-in-a-halt.md) | Reads of the past failed at one dead mirror in a halt | fixed | a tester |
| [E3](bugs/E3-draw-hidden-in-a-halt.md) | In a halt, a restarted server withheld the stamp of an overdue draw | fixed | a tester |
| [E4](bugs/E4-read-errors-outlast.md) | Sound records stayed holes long after their disk had recovered | fixed | a tester |
| [UA2](bugs/UA2-read-errors-at-a-start.md) | Read errors during a start left a store empty after its disk had recovered | fixed | a tester |
| [E5](bugs/E5-watch-stalls-after-a-halt.md) | A Go watch stalled for 20 s after a halt, beside one dead mirror | fixed | a tester |
| [E6](bugs/E6-honest-called-lying.md) | A member that had lost its lineage called honest members liars | fixed | a tester |
| [F1](bugs/F1-renewal-shreds-the-sound-key.md) | The yearly renewal could destroy the only sound copy of new keys | fixed | a tester |
| [FA1](bugs/FA1-empty-key-passes.md) | The yearly renewal took an empty key file for equal to its backup | fixed | a tester |
| [F2](bugs/F2-read-error-drops-a-request.md) | One failed read dropped a request for good | fixed | a tester |
| [FA2](bugs/FA2-look-ups-refused.md) | nginx refused most of a network's ordinary look-ups of draws | fixed | a tester |
| [FA3](bugs/FA3-look-ups-fail-the-past.md) | In a halt, refused look-ups of a draw made reads of the past fail | fixed | a tester |
| [F4](bugs/F4-resume-ignores-the-lineage.md) | A resume was allowed at a height that a handover proved certified | fixed | a tester |
| [H1](bugs/H1-second-comparison-ends-the-first.md) | A dead mirror's second comparison let an answer go before the first had ended | fixed | a tester |
| [H3](bugs/H3-page-names-the-wrong-period.md) | The page named the wrong period for a registration after a motion | fixed | a tester |
| [H4](bugs/H4-look-up-outlives-a-conflict.md) | A round that had been looked up stayed green after a conflict | fixed | a tester |
| [H5](bugs/H5-half-requests-fill-nginx.md) | Half requests from one address filled nginx | fixed | a tester |
| [H6](bugs/H6-look-ups-behind-nginx.md) | One address behind nginx hid old draws, and could fill the pool of claims | fixed | a tester |
| [H7](bugs/H7-slow-clock-takes-a-round-back.md) | An emptied member with a slow clock denied its last round for a moment | fixed | a tester |
| [H8](bugs/H8-small-faults-of-the-commands.md) | A receipt for a pipe hung, and an empty committee turned the guard off | fixed | a tester |
| [H9](bugs/H9-burst-outruns-one-thread.md) | A burst of 1,000 reads outruns the TypeScript client's one thread | fixed in part | a tester |
| [J1](bugs/J1-forty-lost-records.md) | 40 records that are lost in one vote stop agreement until somebody resumes | not a bug | a review |
| [J2](bugs/J2-block-lost-in-a-vote.md) | A block is lost if 42 members lose their copies during its vote | not a bug | a review |
| [J3](bugs/J3-restart-in-a-halt.md) | A server that starts in a halt answers 503 for the latest round and for pending draws | not a bug | a review |
| [J4](bugs/J4-flood-after-a-restart-of-all.md) | After a restart of all, a flood kept members from their links for minutes | fixed | a review |
| [J5](bugs/J5-slow-disk-drops-votes.md) | A member's own slow disk could make it drop an honest seat's votes | fixed | a review |
| [J6](bugs/J6-draft-too-long.md) | After 6,000 handovers no motion could be drafted | not a bug | a review |
| [J7](bugs/J7-leaver-away.md) | A leaver that was away for 192 rounds never erased its keys | fixed | a review |
| [J8](bugs/J8-pending-on-a-liars-word.md) | A lying mirror can call a registered draw pending for ten minutes | not a bug | a review |
| [J9](bugs/J9-empty-mirror-first-lineage.md) | An empty server kept whichever lineage it heard first | fixed | a review |
| [J10](bugs/J10-room-for-two-mirrors.md) | Strangers in 39 networks left a member's public port room for two mirrors | fixed | a review |
| [Q1](bugs/Q1-short-lineage.md) | A server that was behind gave a short list of committees, with no error | fixed | a review |
| [QA1](bugs/QA1-backdated-pin.md) | Retired keys could seal any later block | fixed | a tester |
| [Q2](bugs/Q2-committees-miss-a-slow-mirror.md) | The TypeScript client listed too few committees beside a slow honest mirror | fixed | a review |
| [QA2](bugs/QA2-mirror-fills-a-forged-past.md) | A mirror filled its past with forged blocks, beside prompt honest upstreams | fixed | a tester |
| [Q3](bugs/Q3-missed-lineage-in-the-background.md) | An idle TypeScript client answered before it had asked again for a lineage that it had missed | fixed | a review |
| [DT1](bugs/DT1-stale-copy-replaces-batch.md) | Opening a backup destroyed the only whole copy of a batch | fixed | a tester |
| [DT2](bugs/DT2-tickets-in-a-dead-batch.md) | An office sold tickets in a batch that could no longer be registered | fixed | two testers, one of whom called it RC1 |
| [DT3](bugs/DT3-paused-node-office.md) | A paused Node office spoiled the batch that its successor had cut | fixed | two testers, one of whom called it PU1 |
| [DT4](bugs/DT4-locks-differ.md) | Go and Node could not take over each other's folder | fixed | two testers, one of whom called it PU2 |
| [DT5](bugs/DT5-full-disk-holds-back-tickets.md) | One failed sale held back the tickets that were saved | fixed | a tester |
| [DT15](bugs/DT15-lock-within-the-lookahead.md) | `lock` refused rounds within the lookahead | fixed | a tester |
| [DT16](bugs/DT16-unlock-ignores-chains.md) | `unlock --chains` always failed | fixed | a tester |
| [DT17](bugs/DT17-batch-ignores-closing-time.md) | `ticket batch` gave a second day's draw the first day's codes | fixed | a tester |
| [DT18](bugs/DT18-relay-changes-a-label.md) | A relay changed a label unseen | fixed | a tester |
| [SV2](bugs/SV2-next-past-its-deadline.md) | `/next` named a round that was no longer secret | fixed | two testers, one of whom called it DT19 |
| [NO6](bugs/NO6-node-office-cannot-reopen.md) | A Node office could not open a large batch that it had written | fixed | a tester |
| [OF1](bugs/OF1-accepted-match-called-false.md) | `match compare` called another player's accepted match false | fixed | a tester |
| [XO1](bugs/XO1-old-batch-plans-refused.md) | A released batch's own plans were refused if their keys had capitals | fixed | a tester |
| [XO2](bugs/XO2-shortened-file-retired.md) | An office retired a file that was shorter than its batch, and did not join two copies | fixed | a tester |
| [TO2](bugs/TO2-live-copy-misses-a-batch.md) | A copy of a running office lacked a whole batch | fixed | a tester |
| [TO3](bugs/TO3-damaged-head-is-not-joined.md) | A damaged first line lost tickets, though a backup beside it had that line | fixed | a tester |
| [TO4](bugs/TO4-restore-frees-the-lock.md) | Unpacking a backup over a running office freed its lock | fixed | a tester |
| [TG1b](bugs/TG1b-office-keeps-the-old-lookahead.md) | A running office kept the old lookahead after a motion | fixed | a tester |
| [XO3](bugs/XO3-lock-waits-and-then-fails.md) | `lock --in` waited for a block, and then refused a time within the lookahead | fixed | a tester |
| [QA3](bugs/QA3-backdated-stamp.md) | In TypeScript, retired keys could forge a stamp for any later draw | fixed | a tester |
| [Q4](bugs/Q4-refused-lineage-hides-progress.md) | A refused lineage made the TypeScript client give up on an honest one | fixed | a review |
| [QA4](bugs/QA4-callbacks-get-uncompared-answers.md) | Callbacks were handed stamps and rounds that had not been compared | fixed | a review |
| [Q5](bugs/Q5-pause-in-a-handshake.md) | A pause of the Go client in a handshake counted as the mirror's silence | fixed | a review |
| [QA5](bugs/QA5-look-ups-fail-old-shares.md) | In a halt, refused look-ups of a draw made reads of old shares fail | fixed | a review |
| [Q6](bugs/Q6-retired-keys-forge-their-past.md) | Retired keys can forge a round of their own time, beside prompt honest mirrors | fixed | a review |
| [UF1](bugs/UF1-seal-wasted-before-the-committee.md) | A TypeScript client that lacked its given committee let a forged round of the past through | fixed | a developer |
| [FL1](bugs/FL1-dialled-for-a-seal-just-given.md) | A new Go client dialled a mirror for a seal that the mirror had just given | fixed | CI |
| [FL2](bugs/FL2-news-of-a-handover-delays-a-round.md) | A hanging mirror can delay a round by most of a second at a handover | fixed | a tester |
| [RR1](bugs/RR1-rolling-restart-fails-a-draw.md) | A rolling restart of mirrors failed `draw commit` | fixed | a tester |
| [PA1](bugs/PA1-old-rounds-cover-a-server.md) | A client that had been idle for hours missed a handover, and gave a forged round of the past | fixed | a developer |
| [PB1](bugs/PB1-short-break-covers-a-server.md) | Where blocks are short, a client that had been idle for under a minute gave a forged round of the past | fixed | a tester |
| [PB2](bugs/PB2-stream-fetches-a-seal-twice.md) | A stream fetched a seal twice, and so made a round late on a slow link | fixed | a run of the tests |
| [Q7](bugs/Q7-race-detector-crashes.md) | The client's tests now and then crashed the race detector | fixed | a developer |
| [U1](bugs/U1-resume-on-old-folders.md) | Resumes on old folders, beside old mirrors, gave a round two values | fixed | a review |
| [U2](bugs/U2-operator-key-replaced.md) | A thief could take a seat with no alarm | fixed | a review |
| [U3](bugs/U3-silent-backup.md) | The guide's lines for a backup failed without a word | fixed | a review |
| [U4](bugs/U4-waits-for-its-mirror.md) | The status did not say that a member waits for its mirror | fixed | a review |
| [V5](bugs/V5-one-broken-link.md) | With f members down, one broken link stopped agreement | fixed | a tester |
| [V7](bugs/V7-vote-at-a-sealed-height.md) | A quorum on old disks voted at a height that its own lineage showed to be sealed | fixed | a review |
| [V8](bugs/V8-trickled-intents.md) | Colluders that trickled intents kept a member with a slow disk writing | fixed | a review |
| [X1](bugs/X1-five-tests-overwritten.md) | Five tests of pipelining were overwritten | fixed | a tester |
| [X2](bugs/X2-old-copies-outrank-spares.md) | Old copies that came back hid a newer lineage and tip | fixed | a tester |
| [X3](bugs/X3-resume-within-the-lookahead.md) | Resumes on folders that are younger than the lookahead replace a sealed block | fixed | a tester |
| [X4](bugs/X4-folder-cannot-be-made.md) | A table's folder that could not be made stopped every start | fixed | a tester |
| [X5](bugs/X5-link-to-absent-keys.md) | A link that led nowhere was taken for absent keys, and a member stopped for good | fixed | a tester |
| [X6](bugs/X6-read-error-blanks-rounds.md) | A read error, just as a round was added, erased up to 63 earlier rounds | fixed | a tester |
| [X7](bugs/X7-lost-handover-returns.md) | A member that returned with a lost block's handover ended the others for good | fixed | a tester |
| [X8](bugs/X8-two-seals-of-one-block.md) | Two seals of the same block stopped a client with a false conflict | fixed | a review |
| [X9](bugs/X9-status-below-zero.md) | The status command succeeded at a margin below zero | fixed | a tester |
| [X10](bugs/X10-doctor-misses-inner-folders.md) | The doctor passed folders that the service could not write | fixed | a review |
| [Y1](bugs/Y1-overlapping-comparisons.md) | Calls of `Committees` that overlapped held up every answer | fixed | a tester |
| [Y2](bugs/Y2-overdue-on-one-word.md) | One mirror's "overdue" made a healthy beacon stale | fixed | a tester |
| [Y3](bugs/Y3-past-fails-behind-a-proxy.md) | Reads of the past still failed in a halt, if the dead mirror was behind nginx | fixed | a tester |
| [Y4](bugs/Y4-forger-halves-the-wait.md) | A forger could halve the time that honest mirrors have to show a handover | fixed | a tester |
| [Z1](bugs/Z1-slow-refusals.md) | Mirrors that refused slowly hid a good one after a halt | fixed | a tester |
| [Z2](bugs/Z2-stranger-takes-further-streams.md) | A stranger who filled a good mirror delayed its clients after a halt | fixed | a tester |
| [Z3](bugs/Z3-crowded-mirrors.md) | On too few mirrors, one's death fails some reads | fixed | a review |
| [FE1](bugs/FE1-overfull-mirrors.md) | At mirrors with too few places, a starting crowd of readers stays late for longer | fixed | a developer |
| [LO1](bugs/LO1-retired-links-close-over-lost-rounds.md) | A retired committee's links closed while its rounds were still lost | fixed | a tester |
| [LD1](bugs/LD1-start-trusts-an-unsynced-file.md) | A start acted on files that a power cut could still take back | fixed | a review |
| [LD2](bugs/LD2-stopped-resume.md) | A stopped resume stalled its member, or wrote over a record that the member had rebuilt | fixed | a review |
| [LD3](bugs/LD3-upstreams-of-mixed-versions.md) | A mirror with upstreams of mixed versions was thought never to serve the latest round | not a bug | a review |
| [LD4](bugs/LD4-unsent-bytes-behind-a-proxy.md) | Behind a proxy, a stranger's untaken answers had honest readers closed | fixed | a review |
| [LD5](bugs/LD5-status-hides-kept-keys.md) | The status did not show retired keys that were kept | fixed | a review |
| [LD6](bugs/LD6-test-counts-late-requests.md) | A test of what travels at the due time counted requests for the past | fixed | a run of the tests |
| [LD7](bugs/LD7-stub-has-a-race.md) | A test's stand-in for the transport had a data race | fixed | a run of the tests |
| [KK1](bugs/KK1-stale-list-keeps-keys.md) | A list of peers with many leavers kept retired keys from being erased | fixed | CI |
| [KK2](bugs/KK2-crash-before-the-mark.md) | One crash made a fooled member erase its keys | fixed | a tester |
| [SE1](bugs/SE1-absent-upstream-ends-a-mirror.md) | One upstream that was down can end a mirror that is up to date | fixed | a tester |
| [SE2](bugs/SE2-own-answer-outnumbers.md) | With a short list of peers, a fooled member's own answer kept it on the forgery | fixed | a tester |
| [KL1](bugs/KL1-short-list-confirms-a-removal.md) | With a short list of peers, f colluders had true keys erased | fixed | a tester |
| [KL2](bugs/KL2-one-address-two-witnesses.md) | One address under two names counts as two witnesses | fixed in part | a tester |
| [UK1](bugs/UK1-heard-out-list-confirms.md) | A short list that was heard out confirmed a forged removal | fixed | a review, and a tester |
| [UK2](bugs/UK2-peers-behind-confirm.md) | Peers that were behind confirmed a forged removal | fixed | a review, and a tester |
| [UK3](bugs/UK3-damage-lifts-a-doubt.md) | A damaged disk lifted the doubt that keeps keys | fixed | a review |
| [UK4](bugs/UK4-restarted-leaver-forgets.md) | A restarted leaver left before it had handed on a round | fixed | a review |
| [UK5](bugs/UK5-resume-outlives-its-cancelling.md) | A resume that could not be cancelled lost its lock all the same | fixed | a review |
| [UK6](bugs/UK6-audit-misses-a-high-file.md) | An audit passed a folder with a forged opening in a file of a huge number | fixed | a review |
| [FL3](bugs/FL3-deadline-in-a-hearing.md) | A member whose deadline passed during a hearing ended with an error | fixed | CI |
| [L18](bugs/L18-worst-order-needs-luck.md) | The scenario worst-order failed when its attacker was unlucky | fixed | CI |
| [UB1](bugs/UB1-one-host-many-mirrors.md) | One paused mirror failed reads at others behind its host | fixed | a tester |
| [UH1](bugs/UH1-frozen-clock-keeps-a-committee-in-office.md) | A clock that had stood still kept a retired committee in office | fixed | a review |
| [UB2](bugs/UB2-second-box-ignored.md) | The page vouched for a list that it had not read | fixed | a tester |
| [UB3](bugs/UB3-slow-clock-hides-a-result.md) | With a slow clock, TypeScript called a drawn draw registered | fixed | a tester |
| [UB4](bugs/UB4-drums-left-out.md) | The page left drums out without a word | fixed | a tester |
| [UJ1](bugs/UJ1-member-counts-itself-twice.md) | A member that was listed under another name counted itself twice | fixed | a tester |
| [UG1](bugs/UG1-replaced-plain-block-denies-a-handover.md) | The holder of a replaced plain block ends servers at a true handover | fixed | a review |
| [UL1](bugs/UL1-unreadable-lineage-at-start.md) | Read errors on the lineage at a start of all halted the beacon | fixed | a tester |
| [UM1](bugs/UM1-last-header-in-a-seal.md) | A colluder passed off a last header as a seal's | fixed | a review |
| [UM2](bugs/UM2-handover-counted-against-itself.md) | A peer that had taken a handover was counted against it | fixed | a review |
| [UP1](bugs/UP1-second-stream-late.md) | On full cores, a second stream was late | fixed | the promise check |
| [R11](bugs/R11-restart-on-full-cores.md) | A round was late when 39 members restarted on full cores | not a bug | a tester |
| [KB2](bugs/KB2-locks-can-be-misled.md) | A sender whose only mirror has retired keys locks its file to them | open | a review |
| [KB3](bugs/KB3-slow-clock-and-mirrors-behind.md) | A slow clock goes unseen if every mirror is as far behind | open | a review |
| [KB4](bugs/KB4-two-releases-two-verdicts.md) | The first release calls an undersold raffle void, and later ones draw it | open | a review |
| [CK2](bugs/CK2-bad-mirror-keeps-its-rank.md) | A silent or dawdling mirror keeps its rank | fixed in part | a review |
| [L19](bugs/L19-copy-of-a-test-disk-hangs.md) | A test of the Pebble experiment hung by chance | fixed | CI |
| [L20](bugs/L20-liar-never-asked.md) | A test failed when its liar was never asked | fixed | CI |
| [LB1](bugs/LB1-large-block-never-arrives.md) | A member asks for a large block so often that no copy arrives | fixed above 120 members | a run of 1,000 members |
| [LB2](bugs/LB2-flood-holds-up-a-large-block.md) | A flood holds up the fetch of a large block | open | a review |
| [LB3](bugs/LB3-memory-among-300.md) | Among 300 members, the worst case is 3 GiB | open | a calculation |
| [b1](bugs/b1-first-upstream-trusted.md) | A mirror believed whoever was first in its list | fixed | a review |
| [KB12](bugs/KB12-one-dead-member-stalls-a-mirror.md) | With one member of four down, a restarted mirror gave no round | fixed | a tester |
| [KB5](bugs/KB5-slow-clock-denies-rounds.md) | A server with a slow clock denied published rounds | fixed | a review |
| [FO3](bugs/FO3-frozen-mirror-hears-only-thieves.md) | A mirror whose clock froze is fooled if only thieves answer | open | a review |
| [SV1](bugs/SV1-replaced-seal-is-immutable.md) | After a resume, a server gave the replaced seal as immutable | fixed | a tester |
| [RC2](bugs/RC2-relay-has-no-past.md) | With half of its list down, a relay had no past | fixed | two testers |
| [KB30](bugs/KB30-relays-wait-for-each-other.md) | Two relays that listed each other waited for each other's past | fixed | a review |
| [SV3](bugs/SV3-one-reader-blocks-the-past.md) | One reader shut everybody out of a relay's past | fixed | a tester |
| [SV4](bugs/SV4-dripping-mirror.md) | One mirror kept a relay from old rounds | fixed | a tester |
| [SV5](bugs/SV5-range-cut-short.md) | A relay forgot rounds while it sent them | fixed | a tester |
| [SV6](bugs/SV6-relay-forgets-the-present.md) | After the lookahead shrank, a relay forgot the present | fixed | a tester |
| [NO1](bugs/NO1-setup-empties-piped-files.md) | `setup` installed an empty file in place of one that came by a pipe | fixed | a tester |
| [NO4](bugs/NO4-failed-renewal-breaks-the-pair.md) | A failed TLS renewal left a certificate without its key | fixed | a tester |
| [NO5](bugs/NO5-read-error-zeroes-sound-rounds.md) | During a passing read error, a repair wrote zeros over sound rounds | fixed | a tester |
| [NO7](bugs/NO7-retired-chain.md) | A retired chain's last rounds cannot be exported, and two small faults | fixed in part | a tester |
| [L21](bugs/L21-second-read-of-the-lineage.md) | A test counted a start's bytes as a round's | fixed | CI |
| [NO3](bugs/NO3-audit-waits-for-a-paused-mirror.md) | An audit waited for a paused first mirror at every request | fixed | a tester |
| [NR4](bugs/NR4-hung-mirror-keeps-streams.md) | A mirror with a hung disk kept compact streams alive, and blamed the beacon | fixed | a tester |
| [DR1](bugs/DR1-unsigned-handover-erases-keys.md) | A member erased its keys for a handover that no operator had signed | fixed | a review |
| [KB33](bugs/KB33-second-call-confirms.md) | A peer was counted for a handover that somebody else had shown | fixed | an audit of the tests |
| [DR2](bugs/DR2-padded-lineages.md) | Colluders made one hearing fetch 2.4 GB | fixed | a review |
| [DR3](bugs/DR3-hearings-at-will.md) | One unlisted colluder ordered hearings at will | fixed | a review |
| [KB26](bugs/KB26-liar-test-reads-twice.md) | A test of a lying server had a race of its own | fixed | CI |
| [KB22](bugs/KB22-shed-handshake-fails-a-read.md) | A read failed when busy mirrors dropped its handshakes | fixed | the promise check |
| [CO1](bugs/CO1-shrunk-beacon-learns-no-address.md) | A beacon that had shrunk learned no address, and erased no key | fixed | two testers |
| [CO2](bugs/CO2-bad-bit-in-the-address-book.md) | One bad bit in the book of addresses took a member out | fixed | a tester |
| [CO3](bugs/CO3-moved-and-dead-halt.md) | With f members moved, f dead ones halt a committee of 3f + 1 | open | a tester |
| [ZH1](bugs/ZH1-leaver-is-told-to-wait.md) | `keys destroy` told a leaver to wait for keys that could never get a seat | fixed | a review |
| [OT9](bugs/OT9-old-peers-file-overrules.md) | An old list of peers overruled a learned address for ever | fixed | a tester |
| [KB9](bugs/KB9-three-hundred-starve.md) | Three hundred members under attack opened no round on 32 cores | open | the benchmark |
| [KB10](bugs/KB10-crowded-cores-at-120.md) | On crowded cores, 120 members put rounds over 5 s apart | open | the fault scenarios |
| [KB11](bugs/KB11-flood-slows-heights.md) | Under a flood, a height can take longer than its block lasts | open | the fault scenarios |
| [SD1](bugs/SD1-colluders-beside-a-slow-disk.md) | Beside a slow disk, colluders can outlast the sealed rounds | open | a developer |
| [HS1](bugs/HS1-head-start-stays-off-after-a-restart.md) | Under false accusations, the head start stays off after a restart | open | a tester |
| [KB16](bugs/KB16-whole-blocks-in-a-large-committee.md) | Colluders can keep whole blocks out of a large committee | open | a review |
| [KB18](bugs/KB18-members-stay-without-records.md) | Beyond f faults, members can stay without signing records | open | a review |
| [KB19](bugs/KB19-chain-for-draws-is-late.md) | Faulty members make the rounds of a chain for draws late | open | the benchmark of draws |
| [KB20](bugs/KB20-loose-ends-of-the-tests.md) | A leaver's test failed on crowded cores, and three loose ends | fixed in part | CI and a review |
| [NO2](bugs/NO2-documented-command-deleted.md) | A command that the released manual names was deleted | fixed | a tester |
| [LR1](bugs/LR1-dashboard-misses-late-rounds.md) | The dashboard and the alerts missed late rounds | fixed | a tester |
| [LR2](bugs/LR2-late-rounds-name-innocents.md) | The notes of late rounds blamed servers that had done nothing wrong | fixed | a tester |
| [LR3](bugs/LR3-nonsense-hides-a-late-share.md) | A member could hide its late shares by sending nonsense first | fixed | a tester |
| [LR4](bugs/LR4-long-backlog-loses-its-line.md) | A long backlog was undercounted, and could lose the line that named its cause | fixed | a tester |
| [KB21](bugs/KB21-briefs-load-loses-reads.md) | The brief's own load loses reads and deliveries | fixed in part | a tester |
| [RJ1](bugs/RJ1-one-good-mirror-after-a-crash.md) | Just after a crash, a crowd's search overwhelms its one good mirror | open | a tester |
| [KB23](bugs/KB23-flood-fills-every-block.md) | A stranger can fill every block | open | a review |
| [KB24](bugs/KB24-stranger-spends-the-rate.md) | Strangers can spend a server's rate and places | open | a review |
| [KB14](bugs/KB14-two-tips-after-a-resume.md) | After a resume, colluders can split the members between two tips | open | a review |
| [KB28](bugs/KB28-resume-undoes-an-old-handover.md) | A resume can undo a handover during the upgrade from a16f3d4 | open | a review |
| [NR1](bugs/NR1-long-period-restart.md) | With a long period, a restarted member gave 503 until the next round | fixed | a tester |
| [NR2](bugs/NR2-hung-record-is-ok.md) | A member whose disk hangs during a vote is still called ok | fixed | a tester |
| [NR3](bugs/NR3-late-firewall.md) | An address that answered 15 s late was not learned for five minutes | fixed | a tester |
| [NR6](bugs/NR6-deleted-line.md) | A learned address was lost for good when its line left the list | fixed | a tester |
| [DR6](bugs/DR6-contract-gives-a-second-value.md) | The contract gave a verified round a second value | fixed | a review |
| [KB1](bugs/KB1-retired-keys-and-the-contract.md) | Retired keys stopped the contract, and can forge a round that it has not seen | fixed in part | a review |
| [PU13](bugs/PU13-raffles-share-a-winner.md) | Example raffles that closed together drew the same ticket | fixed | a tester |
| [PU14](bugs/PU14-handover-over-the-gas-cap.md) | At 600 members, a handover may not fit in a transaction | open | a tester |
| [XS3](bugs/XS3-forged-epoch-locks-the-stakes.md) | A forged epoch locked a raffle's stakes up | fixed | a tester |
| [DR4](bugs/DR4-failed-mirror-counts-as-heard.md) | A mirror that had failed counted as heard | fixed | a review |
| [XS4](bugs/XS4-failure-covers-later-reads.md) | A hearing in which the honest mirrors failed covered later reads | fixed | a tester |
| [XS5](bugs/XS5-patience-not-spent.md) | A client gave an honest mirror less than the promised time | fixed | a tester |
| [TG2](bugs/TG2-client-keeps-a-replaced-seal.md) | After a resume, clients gave rounds whose bytes no server gave | fixed in part | a tester |
| [XS1](bugs/XS1-replayed-renewal.md) | A renewal that was carried out again made a member erase its keys | fixed | a tester |
| [CL1](bugs/CL1-seal-by-datagram.md) | A Go client with one mirror hung on a seal that came by datagram | fixed | a tester |
| [CL2](bugs/CL2-http2-goaway.md) | Behind an HTTP/2 proxy, reads failed for up to 24 s | fixed | two testers |
| [CL4](bugs/CL4-watch-hangs-on-an-export.md) | A watch on an export hung at the end of a tile | fixed | a tester |
| [CL5](bugs/CL5-export-read-once-a-second.md) | The Go client read an export at one request a second | fixed | a tester |
| [CL6](bugs/CL6-gap-on-a-lease.md) | A gap that datagrams could not mend took 6 s for each round | fixed | a tester |
| [RC3](bugs/RC3-draw-holds-up-its-block.md) | One draw made all rounds of its block wait for a majority | fixed | two testers |
| [PU10](bugs/PU10-no-proxy-with-a-port.md) | The Go client ignored a port in `NO_PROXY` | fixed | a tester |
| [PU12](bugs/PU12-missing-files-of-an-export.md) | An export could not be read where a 404 has a `detail` | fixed | a tester |
| [PU11](bugs/PU11-compressed-export.md) | `verify` called a compressed export invalid | fixed | a tester |
| [CL3](bugs/CL3-rolling-restart-on-leases.md) | On leases, restarting all mirrors between two rounds delays one by 750 ms | fixed in part | a tester |
| [KB13](bugs/KB13-draws-wait-for-a-majority.md) | A draw waits while half of the listed mirrors are dead | open | a review |
| [KB25](bugs/KB25-reads-wait-out-a-hearing.md) | With half of the mirrors away, a read takes 2.5 s | open | a review |
| [TP1](bugs/TP1-late-chain-waits-for-all-mirrors.md) | A chain that starts late waits for every `restore-from` mirror | open | a tester |
| [TP2](bugs/TP2-relay-starts-late.md) | A relay took over 5 s to start if its first mirrors hung | fixed | a tester |
| [TP3](bugs/TP3-unavailable-for-stale.md) | In a deep halt, `Latest` gave no `StaleError` | fixed | a tester |
| [KB29](bugs/KB29-long-lineage-of-an-export.md) | Clients could not read a lineage of over 2 MiB from an export | fixed | a developer |
| [UC2b](bugs/UC2b-lost-datagrams-cost-over-5-s.md) | When datagrams stopped, a distant Go client had over 5 s without a round | fixed in part | a tester |
| [UC3](bugs/UC3-export-still-read-once-a-second.md) | An export was still read once a second if a missing file got a page or 400 | fixed | a tester |
| [UC6](bugs/UC6-feed-closes-a-shared-connection.md) | Over HTTP/2, a feed that failed cut the client's own reads | fixed in part | a tester |
| [ZF1](bugs/ZF1-long-list-finds-a-stamp-late.md) | With a long list, TypeScript asked its last mirrors for a stamp minutes late | fixed | a review |
| [ZF2](bugs/ZF2-reads-hold-a-draw-up.md) | Beside a dead mirror, a program's own reads held its draw up | fixed | a review |
| [UD1](bugs/UD1-series-deadline-is-false.md) | The page gave a series a deadline that was a day too late | fixed | a tester |
| [UD2b](bugs/UD2b-announced-lotto-takes-early-bets.md) | An announced lotto took bets while its sales were open | fixed | a tester |
| [UD3](bugs/UD3-slow-link-accepts-a-drawn-ticket.md) | A buyer with a slow clock and a slow link accepted a drawn ticket | fixed | a tester |
| [UD4](bugs/UD4-keno-counts-other-columns.md) | A keno's stakes, dates and total were taken for marked numbers | fixed | a tester |
| [UD5](bugs/UD5-true-files-are-red.md) | The page was red for files that it had saved itself | fixed | a tester |
| [UD6](bugs/UD6-ticket-files-get-two-verdicts.md) | The page and the command judged a ticket's file differently | fixed | a tester |
| [UD7](bugs/UD7-spare-stays-short.md) | After a restore over a running office, the spare stayed short | fixed | a tester |
| [UD8](bugs/UD8-destroy-shreds-other-keys.md) | `keys destroy` shredded an archive that also held an operator's key | fixed | a tester |
| [VD1](bugs/VD1-resaved-workbook-is-red.md) | A true workbook that was only saved again was red | fixed | a tester |
| [VD2](bugs/VD2-sound-lists-are-doubted.md) | Plurals, ordinal titles and random codes were doubted | fixed | a tester |
| [VD3](bugs/VD3-keno-still-counts-stakes.md) | A keno's titled stakes still counted as marks | fixed | a tester |
| [VD4](bugs/VD4-quick-stale-mirror-ends-the-survey.md) | A quick mirror that was behind hid a slow clock | partly fixed | a tester |
| [VD5](bugs/VD5-destroy-shreds-an-organisers-key.md) | `keys destroy` shredded an organiser's key in an archived key folder | fixed | a tester |
| [VD6](bugs/VD6-respelt-code-passes.md) | A forged receipt with its code in lower case passed beside the true one | fixed | a tester |
| [ZD1](bugs/ZD1-announced-draw-bound-early.md) | An announced draw was bound while its sales were open | fixed | a review |
| [ZO1](bugs/ZO1-large-list-ignores-flags.md) | A list too large to import was bound against its flags | fixed | a tester |
| [ZO2](bugs/ZO2-large-receipts-taken-for-a-list.md) | The page was red for a large batch's true receipts | fixed | a tester |
| [US1](bugs/US1-opened-backup-withholds-tickets.md) | A backup that was opened during sales withheld the later tickets | fixed | a tester |
| [US4](bugs/US4-notice-of-zero.md) | `/next` took a notice of 0 for a second | fixed | a tester |
| [OC1](bugs/OC1-overlay-makes-the-original-a-copy.md) | On an overlay file system, an office in Go took its own folder for a copy | fixed | a tester |
| [OC2](bugs/OC2-wait-delays-too-much.md) | The wait for a seller delayed results after an orderly reboot, and later sales too | fixed | a tester |
| [OC3](bugs/OC3-snapshot-beside-a-stopped-seller.md) | A snapshot that is opened beside a stopped seller withholds later sales | open | a review |
| [OC4](bugs/OC4-failed-write-gives-two-tickets.md) | A failed write that cannot be taken back can give an order two tickets | fixed | a review |
| [YT1](bugs/YT1-claim-outruns-its-twin.md) | After a kill, a restart and a restore, no ticket of a batch had a receipt | fixed | a tester |
| [YT2](bugs/YT2-closed-pipe-ends-a-command.md) | A closed pipe ended a command between showing a code and registering it | fixed | a tester |
| [YH2](bugs/YH2-member-with-no-seat-takes-rounds-back.md) | A member with no seat, an old disk and a slow clock took rounds back | fixed | a review |
| [YS1](bugs/YS1-mirror-without-genesis-hangs.md) | A mirror that lacked the genesis kept its callers waiting | fixed | a tester |
| [YS2](bugs/YS2-lagging-mirror-looks-forged.md) | Behind a balancer, a mirror that was behind made a sound chain look forged | fixed | a tester |
| [YS3](bugs/YS3-nginx-waits-for-a-paused-mirror.md) | The shipped nginx.conf waits for a paused mirror | fixed in part | a tester |
| [YU1](bugs/YU1-export-stops-short.md) | `export` succeeds without the newest rounds at a mirror that is behind | open | a tester |
| [YL2](bugs/YL2-mirror-names-an-unsaved-height.md) | A mirror named a followed height before it had saved it | fixed | CI |
| [YG1](bugs/YG1-stale-word-lifts-the-guard.md) | An upstream's stale word let restored members fork | fixed | a tester |
| [YG2](bugs/YG2-member-and-its-mirror-wait-for-each-other.md) | A member and a mirror that follows only it wait for each other | fixed | a tester |
| [GU1](bugs/GU1-peers-outrun-a-sound-mirror.md) | One misled member beside stale ones outran sound mirrors | fixed | a tester |
| [YG3](bugs/YG3-filled-folder-passes-for-an-old-mirror.md) | A mirror's folder that was filled from restored members let them fork | fixed | a tester |
| [WB1](bugs/WB1-hung-mirror-holds-a-transcript.md) | A hung mirror holds up a Go read of a transcript for 70 s | open | a tester |
| [WB2](bugs/WB2-stale-denial-with-a-fast-clock.md) | With a fast clock, a read still passes on an old "not yet" | open | a tester |
| [WB3](bugs/WB3-enlarged-pool-loses-reads.md) | A pool of readers that was enlarged still loses reads | open | a tester |
| [WD2](bugs/WD2-race-tests-starve.md) | Two tests failed under the race detector on a starved machine | fixed | CI |
| [WP4](bugs/WP4-old-rounds-wait-for-several-hearings.md) | With most mirrors dead, reads of an earlier committee's rounds take up to 16 s | open | a tester |
| [WP3](bugs/WP3-emptied-mirrors-in-a-rolling-restart.md) | Mirrors that are emptied during a rolling restart halt the beacon | fixed | a tester |
| [WA2](bugs/WA2-power-cut-before-any-block-is-followed.md) | A power cut just after a chain's second block halts it | fixed | a tester |
| [WC2](bugs/WC2-steady-line-wobbles.md) | A pool of readers that rest had reads failed in waves | fixed in part | a tester |
| [WA1](bugs/WA1-restarted-relay-is-an-emptied-mirror.md) | Members that list only relays halt after a restart | fixed in part | a tester |
| [WD1](bugs/WD1-scenario-fails-on-a-slow-machine.md) | `draws-crashes` failed now and then | fixed in part | CI |
| [WC1](bugs/WC1-slow-reader-loses-a-batch.md) | A slow reader of `ticket batch` lost every ticket | fixed | a tester |
| [WO1](bugs/WO1-stale-word-counts-as-an-answer.md) | One stale word made an emptied mirror count as having answered | fixed | a tester |
| [WO2](bugs/WO2-balancer-makes-a-rise.md) | Two restored mirrors behind one address looked like a rise | fixed | a tester |
| [WO3](bugs/WO3-first-block-is-never-followed.md) | A mirror never followed the first block after a start | fixed | a tester |
| [YD1](bugs/YD1-backlog-keeps-a-replaced-seal.md) | After a resume, a client on leases gave a backlog's rounds with the replaced certificate | fixed | a tester |
| [YD2](bugs/YD2-steady-line-counts-as-growing.md) | A long line of reads that did not grow had reads failed | fixed | a tester |
| [YL3](bugs/YL3-read-dials-in-a-backlog.md) | A read that was held back in a halt opened a connection in the backlog | fixed | CI |
| [YL4](bugs/YL4-reads-take-a-streams-connection.md) | Reads took the connections that were made for a stream | fixed | CI |
| [YL5](bugs/YL5-test-counts-without-a-lock.md) | A test counted requests without a lock | fixed | a review |
| [YF1](bugs/YF1-bad-tile-keeps-out-its-neighbours.md) | One bad tile of an archive kept its neighbours from being fetched | fixed | a tester |
| [YS4](bugs/YS4-retired-mirror-forgets-its-pruning.md) | A retired mirror said that it was still fetching shares that it had dropped | fixed | a tester |
| [YH3](bugs/YH3-watch-warns-of-a-sound-export.md) | `watch` warned of a sound export | fixed | a review |
| [YP1](bugs/YP1-waves-outrun-the-pauses.md) | When mirrors die in quick waves, a round is up to 2 s late | open | the promise check |
| [YC2](bugs/YC2-burst-fails-over-http2.md) | Over HTTP/2, a Go client's burst fails at a proxy that queues | open | a tester |
| [XL1b](bugs/XL1b-old-claim-changes-its-verdict.md) | With only an ID, an earlier draw's stripped workbook turned amber | fixed | a review |
| [YA1](bugs/YA1-accept-hangs.md) | `ticket accept` hung while one mirror of two was down | fixed | a tester |
| [YA2](bugs/YA2-archives-joined-with-cat.md) | `keys destroy` shredded a second archive in the same file | fixed | a tester |
| [YA3](bugs/YA3-spare-is-not-taken-up.md) | An office did not register a batch of which only the spare was left | fixed | a tester |
| [YL1](bugs/YL1-lab-members-learn-no-address.md) | The lab's members learned no address, so an emptied one could be left with too few peers | fixed | CI |
| [CV1](bugs/CV1-small-volume-keeps-its-canary.md) | A small test volume kept the length of an unsynced file | fixed | CI |
| [UO1](bugs/UO1-emptied-store-still-vouches.md) | A mirror that had lost its store vouched for old disks | fixed | a tester |
| [ST2](bugs/ST2-slow-readers-stop-other-networks-ranges.md) | One network's slow downloads stopped every other network's ranges | fixed | a tester |
| [PR5](bugs/PR5-service-variables-stop-a-server.md) | The variables of a Kubernetes Service stopped a server | fixed | a tester |
| [PR6](bugs/PR6-options-says-healthy.md) | A mirror with no round passed HAProxy's health check | fixed | a tester |
| [PR7](bugs/PR7-audit-gives-up-at-a-rate-limit.md) | `audit` gave up at a rate limit | fixed | a tester |
| [PR8](bugs/PR8-cookies-shut-the-page.md) | A parent domain's cookies shut the page | fixed | a tester |
| [UC7](bugs/UC7-tickets-round-needs-no-majority.md) | A ticket's round needed no majority | fixed | a tester |
| [YC1](bugs/YC1-leases-need-http-for-each-block.md) | A client on leases needed HTTP for each block's first round | fixed | a tester |
| [ZP1](bugs/ZP1-waits-poll-through-a-halt.md) | In a halt, each of a Node client's waits polled by itself | fixed in part | a tester |
| [UC5](bugs/UC5-wait-is-late-beside-a-hung-mirror.md) | A wait after a break was late beside one hung mirror | open | a tester |
| [UO2](bugs/UO2-tls-renewal-leftovers.md) | A TLS renewal doubled the key's file, and `health` could not read two keys | fixed | a tester |
| [UP4](bugs/UP4-newcomer-waits-20-s.md) | A newcomer with a dead mirror abstained for 20 s at its handover | fixed | a tester |
| [UP3](bugs/UP3-second-halt-waits-for-a-dead-mirror.md) | After some halts, restarted members wait for a dead mirror | fixed in part | a tester |
| [UP5](bugs/UP5-members-outrun-their-mirror.md) | Restored members voted while their only mirror was catching up | fixed | a tester |
| [VS1](bugs/VS1-only-mirror-knows-of-later-blocks.md) | Restored members voted though their only mirror knew of later blocks | fixed | a tester |
| [VS2](bugs/VS2-withdrawn-line-is-never-tried.md) | A restored line of `peers.json` overruled for good if it had once answered | fixed | a tester |
| [UP6](bugs/UP6-registering-outlasts-five-blocks.md) | On a small beacon, registering can take over five blocks | open | a tester |
| [PH1](bugs/PH1-true-file-is-red.md) | The organiser's own file was called false | fixed | a tester |
| [PH2](bugs/PH2-last-receipt-wins.md) | An item of a sample's extension "was not drawn" | fixed | a tester |
| [PH3](bugs/PH3-earlier-draw-stays-behind.md) | A true draw was red after another had been checked | fixed | a tester |
| [PH7](bugs/PH7-honest-lotto-not-shown-fair.md) | An honest lotto was not shown to be fair | fixed for an announced ID | a tester |
| [PH8](bugs/PH8-changed-name-gets-a-wrong-reason.md) | A changed name was blamed on a header or a carriage return | fixed | a tester |
| [PH9](bugs/PH9-named-link-names-nobody.md) | The link with the winners' names showed none | fixed in part | a tester |
| [PH11](bugs/PH11-second-draw-skips-the-warning.md) | No warning came of more winners than entrants | fixed | a tester |
| [PH12](bugs/PH12-every-proof-is-not-marked-private.md) | A file with every private name was named like the one to publish | fixed | a tester |
| [PH13](bugs/PH13-full-stop-and-byte-order-mark.md) | A true link or receipt was called damaged | fixed | a tester |
| [PH14](bugs/PH14-misread-file-of-an-earlier-plan.md) | A file that an earlier plan misread is called false | fixed in part | a tester |
| [WL1](bugs/WL1-every-listed-mirror-emptied.md) | Restored members fork if every mirror that they list was emptied too | fixed | a tester |
| [ZC1](bugs/ZC1-slow-mirror-lifts-the-guard.md) | A mirror with a slow clock lets restored members fork | fixed | a tester |
| [ZC2](bugs/ZC2-fast-clock-stops-following.md) | After a mirror's clock was briefly fast, restarted members do not vote | fixed | a tester |
| [XS2](bugs/XS2-lineage-read-outside-hearings.md) | An upstream made a mirror read the whole lineage every second | fixed | a tester |
| [XK1](bugs/XK1-empty-mirror-lifts-the-guard.md) | A mirror that was catching up lifted the guard against old disks | fixed | a tester |
| [XK2](bugs/XK2-backup-gets-the-wrong-label.md) | A backup named the wrong chain, and could not be restored | fixed | a tester |
| [XK3](bugs/XK3-empty-mirrors-stall.md) | Empty mirrors that listed each other stalled for 45 s at their start | fixed | a tester |
| [PR1](bugs/PR1-one-hung-name-stalls-node.md) | One name that hung stalled a Node program | fixed | a tester |
| [PR2](bugs/PR2-second-name-server-is-not-reached.md) | The second name server was not reached | fixed | a tester |
| [PR3](bugs/PR3-second-address-is-never-tried.md) | The Go client never tried a name's second address | fixed | a tester |
| [PR4](bugs/PR4-distant-mirror-with-ipv6.md) | Node could not reach a distant mirror that had an IPv6 address too | fixed | a tester |
| [PR9](bugs/PR9-read-on-a-forgotten-connection.md) | A read failed on a connection that a NAT had forgotten | fixed | a tester |
| [PR10](bugs/PR10-name-with-an-umlaut.md) | The Go client could not reach a host whose name has an umlaut | fixed | a tester |
| [PR11](bugs/PR11-proxy-with-only-x25519.md) | The Go client could not reach a proxy that offers only X25519 | fixed | a tester |
| [DN1](bugs/DN1-clients-stall-while-dns-is-down.md) | While DNS was down, clients stalled beside healthy mirrors | fixed | a tester |
| [XK4](bugs/XK4-mirror-vouches-for-old-disks.md) | A mirror caught up from a restored member, and lifted the guard against old disks | fixed | a tester |
| [WR1](bugs/WR1-live-test-server-falls-behind.md) | The tests' live server fell behind the clock on a busy machine | fixed | CI |
| [WR2](bugs/WR2-devnet-ends-before-its-scripts.md) | A test's devnet ended while its scripts waited for their turns | fixed | a developer |
| [UG2](bugs/UG2-upgrade-with-a-mirror-that-saw-no-decision.md) | An upgrade of all at once halts if a mirror is newer than the overdue block | open | a test |
| [WP1](bugs/WP1-early-denial-outlives-its-time.md) | Beside a hung mirror, a read begun just before its round was due ended in "not yet" | fixed in part | a tester |
| [WP2](bugs/WP2-immutable-seal-changes.md) | An immutable seal changes its evidence after an empty disk | open | a tester |

## The results of versions 2 and 3
These pages are kept as they were written. Each names the commits that it measured.

- [The summary, with every target and miss](results/earlier.md), and [what the folder holds](results/README.md)
- [Checking the tests that the fixes changed](checking-the-fixes-tests.md)
- [What the fixes of the bugs cost](what-the-fixes-cost.md)
- [100,000 rounds against colluders](results/bias.md), and [the plan for 39 of 120](bias-side-by-side.md)
- [What the promise check and the outside checker found](results/promises.md)
- [Fault scenarios at 120 members](results/scenarios.md)
- [Beside the release, the baseline, Nchan and nginx](results/side-by-side.md), and [the figures before that](results/before-side-by-side.md)
- [Every figure before the whole target was run](results/before-the-whole-target.md)
- [Changes of members and keys](results/handovers.md)
- [Registering draws under faults and floods](results/draws.md)
- [One member under siege](results/siege.md)
- [Lag and cost on one machine](results/delivery.md), and [version 3 beside version 2](results/speed.md)
- [Several machines](results/machines.md)
- [A mirror with 40 upstreams](results/upstreams.md)
- [Fetching the past](results/fetching.md)
- [40,000 clients under faults, and mirrors under floods](results/storms.md)
- [The TypeScript client under faults](results/typescript.md)
- [Dieharder on the draws' generator](results/dieharder/README.md)

## The results of version 1
These pages are kept as they were written, with every failed run. Their commands are those of their own commits.

- [Speed: lag, cost and the shortest period](version-1/speed.md)
- [Mirrors under the readers' load](version-1/reads.md)
- [Faults: what was tried, and what held](version-1/faults.md), and [the earlier runs](version-1/faults-earlier.md)
- [Three independent reviews of the promises](version-1/promises.md)
- [100,000 rounds against 39 colluders](version-1/bias.md), with [the plan](version-1/bias-plan.md) and [the controls](version-1/bias-controls.md)
- [drand, measured for comparison](version-1/drand.md)
