# 39 colluders could not move a bit

*This page describes version 1, at commit `d25230a`; [the results](../../docs/RESULTS.md) describe later versions.*

Over 100,000 real rounds at 120 members, the bit that the coalition wanted was 1 with frequency **0.5014** (95% interval
0.4983 to 0.5045). The promise is 0.5 ± 0.005. The bit, the tactics and the length were [fixed beforehand](bias-plan.md),
and it was run once. That was before first proposers began to send [previews](../preview.md).

![The running frequency of the chosen bit](bias-120.svg)

## The run

The 81 honest members were the product's binary, three on each of 27 machines. The coalition had 7 more. The timeout was 14 s
and the lookahead 100 s. It took 45 minutes, and held 272 cores, or about 240 core-hours with a trial. Below is the
output of `tallylab bias report`, on all hosts' records.

120 members, 39 colluding, 30 rounds an epoch, mixed form, period 23ms, cap 40. Commit d25230a5d618, chain 19ce1d5d49cce5c4c1b733971c90b9b9649b352c5b3c82f495f45a37c4c96c47.

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 100000 | 0.5014 | 0.4983 to 0.5045 | |
| choose | 57600 | 0.5017 | 0.4976 to 0.5058 | heights: proposed at 48, aborted at 0, own block decided at 48 |
| abort | 28000 | 0.5026 | 0.4967 to 0.5084 | heights: proposed at 17, aborted at 6, own block decided at 17 |
| cancel | 14400 | 0.4977 | 0.4895 to 0.5059 | heights: proposed at 11, aborted at 0, own block decided at 0 |
| withhold | 40020 | 0.4999 | 0.4950 to 0.5047 | dissented in 20016 rounds |
| corrupt | 39990 | 0.5030 | 0.4981 to 0.5079 | dissented in 19875 rounds |
| rush | 19990 | 0.5012 | 0.4943 to 0.5081 | dissented in 8064 rounds |
| right guesses from pooled keys | 100000 | 0.4990 | 0.4959 to 0.5021 | 100000 logged before the due time |
| right guesses from the epoch so far | 96666 | 0.5019 | 0.4987 to 0.5050 | 8425 logged before the due time |

- Of 84 heights, the coalition voted against an honest proposal at 6, and offered negated dealings at 12. A forgery was decided at 0.
- It computed the value of 100000 rounds, and 0 times another was published. By its clock that came 2 min 43 s after the due time at the median, and 4 ms before it at the earliest.
- The other 255 bits lie from 0.4959 to 0.5041. Outside the band: 0, where chance gives 0.4. Their χ² is 275, where chance gives 255 ± 23.
- CPU a round: 34.6 ms an honest node (mean of 81), and 271.4 ms the coalition and the tally. That makes 85.32 core-hours.

**Every check holds.** The band for this length is 0.5 ± 0.0050.

The beacon could not quite hold the 23 ms period, and ended 7 minutes behind. So most values were computed long after their
due time, and most guesses from the epoch so far were logged after it, though before any honest share of their round was
used. The check that no value comes early therefore has force only in the first minutes. The 4 ms is within the hosts' clock error.

One sizing trial came first, on another chain: 3,600 rounds, frequency 0.4889 (0.4726 to 0.5052).
[The journal](../bias-experiment.md) lists the smaller ones made while building the tool.

## The attacker works

The same attacker, against [weakened beacons](bias-controls.md) of 12 real members, for 1,050 rounds each:

| the beacon | frequency |
| --- | --- |
| drops a dealer that will not reveal | 0.841 |
| opens with the shares that the coalition holds alone | 0.716 |
| lets a dealer cancel the others | 0.837 |

## Check it

[`bias-120.bits`](../results/bias-120.bits) has the chosen bit of every round, in order, from values whose proofs were verified.
[`bias-120/`](../results/bias-120) has the genesis and four transcripts:

    tallyglass verify --genesis journal/results/bias-120/genesis.json journal/results/bias-120/transcript-50001.json

## What this cannot detect

A bias under about 0.005, an attack that we did not think of, a side channel, or an attacker that also runs the network.
The choice of dealer sets was tried at only 84 heights, though each had 40 epochs. [The plan](bias-plan.md#what-this-cannot-detect) has the whole list.
