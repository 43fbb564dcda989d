# One CometBFT instance a height, carried over our own links

## The problem
Before the design was fixed, we tried a whole CometBFT node at 120 validators. It worked, at a price. It measured 430 ms of CPU and 6.9 MB
sent, a node, for a 200 KB block, and 112 MB of memory. It also left a list of things to work around: a second
network with a graph of its own, gossip loops that poll when idle, duplicate parts in the log, a log trimmed
only at 1 GiB, pacing by changing the configuration under the engine, block sync that a liar can hold up, no
way back after pruning, and redialling that gives up.

Hardly any of that is consensus. It is the machinery of a chain of blocks, and we have our own: headers and
certificates.

## Options
| option | cost, a node a block | what we must write |
| --- | --- | --- |
| the whole node, with four wrappers | 430 ms and 6.9 MB for 200 KB (measured in the trial) | wrappers, bootstrap, pruning, redial, a watchdog |
| **its consensus state machine alone, new for each height** | about 40 ms, links aside (from a profile), and one block received | carrying votes and blocks, about 250 lines |
| our own Tendermint | the same | the part that must never be wrong |

The whole node was not built again here; its figures are the trial's.

## What was chosen
Each height is a CometBFT chain of its own, with one block. Its stores are in memory. Its block holds only the
digest of ours, and every member builds it, so no peer's bytes reach CometBFT. Its log is one small file,
deleted with the height. Between heights it does not run at all.

Votes go straight to all members, once. Blocks go down a random tree of two levels. Each member tells two
random peers its progress three times a second, and they send what it lacks. A mistake here can cost time but
not safety, since the engine still checks every vote and the signer guards the key.

The member proposes by itself, and the engine never does. So waiting for dealings does not hold the engine up.
And the proposer can offer the last block that had a polka even if it heard of that polka late, which CometBFT
would not.

A member that is behind needs nothing from CometBFT. It fetches certified blocks from any peer's store.

## The price
We lean on internals, so the version is pinned, and tests on a fake clock run the real engine.
- A reactor with no peers must run, or the engine blocks on its statistics queue.
- There is no setter for the log. `log.go` sets the private field.

## What failed
- **Deleting a finished height's folder.** At 120 members three nodes panicked in the first minute. An engine
  that was still checking a block had not stopped, and CometBFT's log panics when its folder is gone.
- **CometBFT's own log.** It never closes its file's two goroutines and ticker. One a height would have leaked
  480 tickers a day. A test's fake clock found it, by refusing to end. A plain file in the same format fixed
  both faults.
- **Dropping the offered block when the signer refused.** After a restart in its own turn, a member never
  proposed again at that height. Seeded storms of restarts found it.

## The tuning of rules 12 to 14
[The protocol page](../docs/PROTOCOL.md#order) has the rules on which safety rests. Under rule 12 a record also leases the turn of every ballot but a precommit for a value (rule V5). Three more rules let a member finish a height from its record alone:

- The record keeps the polka that the member last precommitted on, with its value (`order.feedQuorums`).
- A member casts again the precommit of a turn that it has left (`order.repeatPrecommit`).
- It precommits nothing if it has waited for q prevotes as long as two of the slowest turns take (`order.castMissedVote`). That wait is only
  the usual prevote timeout once q members have sent either a prevote or a precommit (`order.prevotesAreLost`).

13. These rules keep colluders from failing an honest proposer's turn:
    - If five hops pass without a decision, a member sends its value to all that have sent no vote or intent (`order.showValue`).
    - It sends its newest polka, with the value, to the next two proposers (`order.pushPolka`).
    - It sends a turn's ticket to the next proposer, who sends it to all (`order.pushTicket`).
    - It precommits nothing once more than f others have (`order.voter.vote`).
    - A proposer sends all its newest polka. A member that rule 12 bars from prevoting for the proposal waits for that, until its wait for a proposal ends (`order.awaitsPolka`).
14. After one second, a member tells a few random peers what it holds, and they send what it lacks, at most once a second each (`order.repair`).
    While votes or witnesses keep arriving, it does so only every three seconds (`order.needsRepair`). A member that has decided votes no more. So if it is still at the height
    five hops later, it sends the decision to 16 random peers, unless it and all its peers have cast the deciding precommit (`order.showDecision`).
    A peer that passes on a forged vote or proposal is not heard again at that height (`order.checkQuorum`, `order.receiveProposal`).
