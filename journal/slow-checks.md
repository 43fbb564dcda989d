# Bounding a check that no timeout covers

## The problem
A faulty proposer can make every member check a block and still waste the turn. Tendermint has no timeout for that
check. The schedule allows 1.9 s for it, and one core takes 0.7 s. But on slow enough machines the excess is paid 39
times, and the height outlasts the lookahead. With 120 members on 8 cores it did, and the beacon stalled for 96 s.

## Options
All were reasoned, and only the last was built.

| option | verdict |
| --- | --- |
| a longer lookahead | moves the edge, and lengthens every start |
| a fixed limit on a check | machines slower than the limit never decide, with no attacker at all |
| check only after a polka | the attacker makes a polka for an invalid block, at the same cost |
| never wait; the next proposer offers the same block again | colluders between the honest turns replace the block each time |
| refuse checks while the height is behind its schedule | a halt also puts it behind, and honest turns would fail just when the buffer is dry |
| **give each height a fixed overtime for checks** | chosen |

## The rule
A block must be checked by the end of its turn's propose timeout plus the schedule's allowance. Time beyond that is
drawn from the height's overtime, which is half of the lookahead's slack: 57 s at 120 members. Once that is spent, a
member stops waiting and prevotes nothing, which is always safe. So slow checks add at most the overtime to those
turns, however slow they are.

A member within the allowance never gives up, so the rule changes nothing where the schedule's assumptions hold. The
first turn has no limit, so a network that is merely slow decides as it did. Nor have the turns after the first f,
so every height is still decided in the end.

## What it gave
Less than we hoped. These are the slowest heights under `everything`, on 8 cores, with 420 s sealed ahead. That is
6% over the schedule's worst height, where a default genesis has 30%.

| | a quiet machine | 8 cores of one at a load of 80 to 200 |
| --- | --- | --- |
| after [cutting the polls](message-cost.md) | 362 s | 456 s, stalled |
| and with the overtime | 371 s | 448 s, stalled |

The polls were the cure, and on the quiet machine the difference is noise. On the loaded one, members gave up in
about 14 turns each, but seldom all in the same turn, so the prevote timeout still ran in full. What remained was
not checks but votes and their fsyncs, which took longer than the 0.6 s allowed. Nothing bounds those. Both heights
would have fitted the default slack.

## A trap
CometBFT holds its lock while it waits for the verdict, and Go's fake clock stands still while anybody waits for a
lock. Tests of slow checks on a whole cluster passed several times and then hung. The checker is now tested alone.
