# The journal

There is one file for each decision. It gives the problem, the options with their numbers, what failed, and the wrong guesses.
[The architecture page](../docs/ARCHITECTURE.md#glossary) explains the words. Each file has the figures from when its
decision was made, and [the results](../docs/RESULTS.md) have those of the present code.

Tallyglass has had two versions. *Version 1* ended at commit `698e004`. When it was attacked it forked, halted and lost rounds, so
*version 2* rebuilt its agreement, its links and its store. To follow that story, read [lost records](lost-records.md),
[vouched headers](vouched-headers.md), [link budgets](link-budgets.md) and [the store](storage-layout.md). The entries below were
written for version 1 unless they are marked otherwise, and may use [names that have since changed](folders-and-names.md).

## Before the first line
- [The job, and the one number](job-and-target.md)
- [Which sharing scheme](sharing-scheme.md)
- [Attacking the design before building it](attacking-the-design.md)

## Agreement
- [Blocks of a fixed size, and a proposer order that colluders cannot crowd](schedule.md) (replaced)
- [One CometBFT instance a height, carried over our own links](embedding-cometbft.md)
- [Taking the block out of consensus](vouched-headers.md) (version 2)
- [Which consensus engine](consensus-engine.md) (version 2)
- [The record holds the lock](signing-record.md) (partly replaced)
- [How a member that has lost its record votes again](lost-records.md) (version 2)
- [How a member goes from one committee to the next](handovers.md) (version 2)
- [Handovers under faults, on real processes](handovers-under-faults.md) (version 2)
- [Attacking the changes of members and keys](attacking-handovers.md): what colluders could do with a handover of their own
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
- [Opening a round only where somebody is waiting](quiet-members.md) (version 2)
- [Cheaper arithmetic for opening, dealing and checking](cheaper-arithmetic.md) (version 2)
- [Keeping other work away from the due time](off-peak.md) (version 2)
- [What several machines showed](several-machines.md) (version 2)

## Serving
- [How history lies on disk](storage-layout.md) (both versions)
- [Coming back to an old chain](coming-back.md) (version 2)
- [Why a member's memory grew](level-memory.md) (about the former store), and how a mirror's was shown to be level
- [Which HTTP engine](http-engine.md)
- [Goroutines or event loops](event-loops.md)
- [The boundary: a trustworthy load, and who goes first](the-boundary.md)
- [What all members do at once](what-members-do-at-once.md)
- [Sharing a mirror fairly](sharing-a-mirror.md) (version 2)
- [Whom a mirror admits](admission.md)
- [Two kinds of stream, and readers who never pause](streams-and-runs.md)
- [Reads during a broadcast, and a load that says who spoiled it](sharing-the-cores.md)
- [The same bytes for every client](same-bytes.md) (version 2)
- [How a mirror follows](mirror-following.md) (partly replaced)
- [Forty upstreams, of which three hurry](many-upstreams.md) (version 3)
- [One fetcher, which measures its link](one-fetcher.md) (version 3)
- [Refilling mirrors and members from servers that are not trusted](refilling-from-mirrors.md) (version 2)
- [Shielding members from readers](shielding-members.md)

## Readers
- [The lineage: how readers follow a change of members](lineage.md) (version 2)
- [A lineage that colluders have made long](long-lineages.md) (version 3)
- [Stamps: one plan for each draw, through lost disks and handovers](stamps.md) (replaced)
- [Registering draws in blocks](registering-in-blocks.md) (version 3)
- [What an ID leaves open](what-an-id-leaves-open.md) (version 3)
- [Attacking the registry](attacking-the-registry.md) (version 3)
- [Checking registered draws from the outside](checking-draws-from-outside.md) (version 3)
- [Testing registration](testing-registration.md) (version 3)
- [How claims reach a block, and where they are kept](offering-claims.md) (version 3)
- [What a reader's program gets](public-surface.md) (version 2)
- [How the clients live with bad servers](client-hedging.md) (partly replaced)
- [When a mirror falls silent: a spare connection, or two requests](spare-connection.md) (version 2, replaced)
- [Why overloaded clients did not recover](overload.md) (version 2, replaced)
- [A client that follows two streams: which rules it needs](following.md) (version 3)
- [The Go client as a driver of the rules for two streams](go-driver.md) (version 3)
- [What 40,000 real clients showed that the simulation had not](real-crowds.md) (version 3)
- [Two streams through `fetch`](typescript-streams.md): the TypeScript client (version 3)
- [Verifying a round in 5 ms in TypeScript](typescript-speed.md) (version 2)
- [A second verifier, from the specifications alone](second-verifier.md)
- [What a draw binds, and how it chooses](draw-design.md)
- [Rigged draws that looked fair](rigged-draws.md) (version 2)
- [Real lists, real games and private lists](real-lists.md)
- [Ten million entrants](ten-million-entrants.md)
- [The page](page.md)
- [A whole draw on the page](draws-on-the-page.md) (version 2, partly replaced)
- [Draw IDs on the page](ids-on-the-page.md) (version 3)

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
- [Testing the wiring by dropping its pieces](testing-the-wiring.md) (version 3)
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
- [An I/O error is damage](damage-in-small-files.md) (version 3)
- [Running it for years](running-it.md)

## Reading it
- [Folders and names, and the product's size](folders-and-names.md) (version 2)
- [A newcomer's trial of the documents](newcomer-trial.md) (version 2)

## The results of version 1
These pages are kept as they were written, with every failed run. Their commands are those of their own commits.

- [Speed: lag, cost and the shortest period](version-1/speed.md)
- [Mirrors under the readers' load](version-1/reads.md)
- [Faults: what was tried, and what held](version-1/faults.md), and [the earlier runs](version-1/faults-earlier.md)
- [Three independent reviews of the promises](version-1/promises.md)
- [100,000 rounds against 39 colluders](version-1/bias.md), with [the plan](version-1/bias-plan.md) and [the controls](version-1/bias-controls.md)
- [drand, measured for comparison](version-1/drand.md)
