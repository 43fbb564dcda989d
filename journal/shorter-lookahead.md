# A shorter lookahead

## The problem
The lookahead is how long a registered draw waits, and how long a stolen key stays in force. It was 9 min 34 s at 120 members, 20 minutes at 300 and 38 at 1,000.
It had room for two worst heights in a row, each with 39 faulty members first. The tests ask only that a block run dry with a chance under 2^-50, and 120 members had 2^-233.

## Options at 120 members
All figures are calculated, by `go test -v ./internal/schedule`.

| the lookahead covers | it is | verdict |
| --- | --- | --- |
| only the odds of 2^-50 | about 4 minutes | The promise of 5 s is for any 39 members, and scenarios put all 39 first. |
| one worst height, and 5 s | 5 min 22 s | Real heights under a flood [have taken 270 s](version-2-at-full-size.md), where the schedule allows 257. A lookahead of 354 s once ran dry. |
| **one worst height, and a quarter more** | **6 min 22 s** | Chosen. The odds are 2^-132. |
| two worst heights | 9 min 34 s | It stays for chains whose blocks barely keep up. |

**The risk.** A lookahead of 376 s once passed `worst-order` at 120 members, and once ran dry on an overloaded machine, where ordinary heights won nothing back.
The last run of that scenario used 260 s of the buffer, and there are now 322. With the new default it [ran dry twice on a crowded machine, and passed once with 52 s to spare](results/scenarios.md). Operators also have 5 minutes to prevent a halt, and not 8.
The slack also has to cover the five hops for which colluders can stall a thrifty turn.

## Larger committees
At 300 members the changes gain this, one after another.

| change | lookahead |
| --- | --- |
| before | 19 min 48 s |
| [Pieces](blocks-in-pieces.md) cut a wave from 37 to 12 s, and a hop is 235 ms and not 350. The worst height falls from 518 to about 320 s. | about 13 min |
| A block has 60 rounds, and not 75. | about 12 min 40 s |
| The slack is a quarter. | 8 min 42 s |

The old hop grew by 0.8 ms a member, but a vote costs about 0.2 ms. The aim of 6 minutes is missed: 39 wasted turns and one block take longer than that.
At 1,000 members the maker's CPU decides. Its block needs 170 rounds to keep up, which is the most that fit, and the lookahead is 26 minutes.
There several moderately bad heights add up. A second calculation, which also charges each faulty maker a check and a relaying, gave odds of only 2^-47 with a quarter's slack.
Four waves of slack make that 2^-56, or 2^-48 if colluders also fail one honest turn at every height. With that turn it gives 2^-100 for 120 members, and 2^-88 for 300.

## Existing chains
Their genesis holds the lookahead and the timeout, and a test freezes what 120 members derive from those. A wave still leaves up to 5 s for sending a block whole.
No limit of the formats has changed, so old clients accept the new settings.

A chain with blocks of one minute could grow only to 127 members, because a block had to outlast six wasted turns and the spread. But a late height has no spread.
Counting that, and keeping room for two worst heights, it can [grow to over 300](../docs/OPERATING.md#more-members).

## Wrong guesses
A quarter alone was too little for 31 members with 108 epochs a block, which ran dry at 2^-36. Four waves gave 2^-47. The slack is now also at least 300 hops, if two worst heights can need as much.
