# The record holds the lock

*The lock is still in the record. The rule for a lost record below was unsafe, and [has been replaced](lost-records.md). Only locks are [still saved before they leave](slow-disks.md).*

## The problem
CometBFT's guard against double signing is the last height, turn and step. Its lock, the block to which a
precommit has bound it, lives only in its log. A member that keeps the first and loses the second can help to decide a second block without ever signing twice.

The first design had such a member abstain through the record's height. That is safe, but with exactly 81
alive it stalls that height for ever. It also needs to know whether a log is whole, and a log that was cut at
a message's edge looks whole.

## Options
| option | a wiped folder costs | trusts the log |
| --- | --- | --- |
| abstain unless the log replays | the rest of the height, perhaps for ever | yes |
| keep the log beside the keys | nothing | yes |
| **put the last precommit for a block in the record** | nothing | no |

## What was chosen
The signer applies Tendermint's locking rule itself. If the engine asks for a prevote against the recorded
lock, and holds no later polka for anything else, the signer prevotes the lock. So the log matters only for
speed. Votes carry a constant time, so signing one again gives the same bytes.

At every start a member asks the others, with a nonce, for their newest decision and its own last vote. It
votes only after q − 1 answers. That costs nothing, since no height is decided without that many. A vote that
the record lacks proves a rollback, and the record is then treated as lost.

A member without a record abstains through the highest proven decision + 2, as designed. Plus 1 would do,
because a member enters a height only after q have stored the decision before. The other is slack for peers
that lost their own disks.

## A wrong guess
That the engine would carry on once its own vote was fed back to it. CometBFT leaves the prevote step only when
a new vote arrives. If it already holds them all, its own too, it waits for ever. Reading its source showed
this. The member now precommits nothing after a timeout, which is always safe.
