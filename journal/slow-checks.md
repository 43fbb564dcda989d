# A limit on checking blocks, built and taken out

## The problem
A faulty proposer can make every member check a block and still waste the turn. Tendermint has no timeout for that
check. The schedule allows 1.9 s for it, and one core takes 0.7 s. But on slow enough machines the excess is paid 39
times, and the height outlasts the lookahead. With 120 members on 8 cores it did, and the beacon stalled for 96 s.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| a longer lookahead | works, and is the operators' choice at genesis; it lengthens every start |
| a fixed limit on a check | machines slower than the limit never decide, with no attacker at all |
| check only after a polka | the attacker makes a polka for an invalid block, at the same cost |
| never wait; the next proposer offers the same block again | colluders between the honest turns replace the block each time |
| refuse checks while the height is behind its schedule | a halt also puts it behind, and honest turns would fail just when the buffer is dry |
| give each height a fixed overtime for checks | `c69d619` |

A check that outlasted its turn drew on 57 s of overtime. Once that was spent, a member stopped waiting and prevoted
nothing. The first turn, and those after the first f, had no limit, so that every height was still decided.

## What it gave
On real processes, nothing. These are the slowest heights under `everything`, on 8 cores, with 420 s sealed ahead. That is
6% over the schedule's worst height, where a default genesis has 30%.

| | a quiet machine | 8 cores of one at a load of 80 to 200 |
| --- | --- | --- |
| after [cutting the polls](message-cost.md) | 362 s | 456 s, stalled |
| and with the overtime | 371 s | 448 s, stalled |

On the loaded machine members gave up in about 14 turns each, but seldom all in the same turn. So the prevote timeout
still ran in full.

Then a review found that it made the worst case worse. Colluders split into two runs: the first spends the overtime, all
honest turns up to f are given up, and the second run meets no limit. Our attackers sit in one row, and could only have
shown the gain. These heights are from the real rule on a fake clock, with modelled turns; 494 s are sealed ahead.

| a check takes | no limit | overtime, 39 in a row | overtime, two runs |
| --- | --- | --- | --- |
| 2 s | 350 s | 350 s | 350 s |
| 4 s | 430 s | 408 s | 408 s |
| 5 s | 470 s | 410 s | **613 s** |
| 8 s | 590 s | 418 s | **817 s** |

## The decision
No limit. The 5-second promise under the worst proposers needs a quorum that checks a block in about 5 s, which is
seven times what one core takes. Members who want more slack set a longer `--lookahead`.

So the scenario went on failing on 8 cores whenever they were a little slow, until [the check was made cheaper](cheaper-checks.md).

## A trap
CometBFT holds its lock while it waits for the verdict, and Go's fake clock stands still while anybody waits for a
lock. Tests of slow checks on a whole cluster passed several times and then hung.
