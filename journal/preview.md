# Checking a block before its height starts

*Version 2 has no previews, because [every block is now checked before the votes](vouched-headers.md).*

## The problem
Under the full read load the usual round reached 99% of waiters in about 175 ms, yet the p99 over all rounds was 250 to
290, against a target of 250. [The four rounds in 90 that fell during a block](full-load.md) decided it. At the start of a
height, 120 members all wanted 0.7 s of a core at once, on a machine that was already 70% busy. Low priority was not enough.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| the idle scheduling class | a check that has begun cannot be raised again, and would starve on a full machine |
| pause checks around each due time | puts a clock into the mathematics |
| each member waits a random time before its check, in the first turn | colluders' early prevotes would start the timeout, and fail an honest turn |
| **the first proposer sends its block early, and members check it when they like** | chosen: no timeout or bound changes |

We had [dismissed this one earlier](epoch-work.md), because it is no help when the first proposer is dead or hostile.
That is true, and was the wrong test: the usual case decides a p99.

## The rule
A sixth of a span before the start, 30 s at 120 members, the first proposer signs and sends its proposal. Each member checks
it at a random moment, and remembers that it was valid. The turn itself is then only votes. Heights also start a quarter of
a period after a round is due, so that the votes fall between rounds. They used to start just before one.

On members' own machines the gain is smaller: the block's journey and check no longer race the first turn's timeout.

## What it gave
`lab/scripts/speed.sh load`, on 32 quiet cores, alternately. Both changes were measured together. Times are in ms.

| | before (`ec14d2a`) | after |
| --- | --- | --- |
| delivery lag, p99 | 270, 287, 250 | 195, 197, 197 |
| the worst delivery | 393, 647, 381 | 279, 270, 270 |
| at nodes, p99 | 154, 149, 146 | 127, 133, 130 |
| reads, p99 | 471, 240, 225 | 170, 176, 172 |
| CPU a node a round | 38, 36, 36 | 36, 36, 37 |

## What a review then found
A proposal now lives for 30 s before anybody votes, and three things had relied on that being milliseconds.

- **A lost preview was never sent again,** and the proposer may not sign twice, so an honest turn failed. It now repeats the
  proposal's head until the start, and members fetch the block.
- **A record rolled back after the preview went unnoticed,** and the member proposed twice. Peers now remember a member's
  last proposal as they do its last vote.
- **If every member that has the proposal restarts** before the start, it is forgotten, and that turn is lost. That may be the
  proposer alone, if its preview was lost. This was left: it costs one timeout, as a faulty proposer would.

It also made the fault scenarios easier, since a fault "in the middle of a block" now came after the block's journey.
`--at-preview` moves those faults there, `mid-preview` and `bad-previews` aim at its proposer, and the flood lasts from the preview through the start.
