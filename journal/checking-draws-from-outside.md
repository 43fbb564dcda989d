# Checking registered draws from the outside

When stamps gave way to registration in blocks, [the outside checker](../lab/check/blackbox/README.md) was left with nothing to say about draws.
It now has organisers and seven promises for them, with claims and stamps written again from the documents. That took about 650 lines, and found
two flaws in the servers, neither of which could change a result. [The results](results/promises.md) have the runs.

## What a record can show
**That a claim was fixed before its round was known** cannot be timed from outside. The obvious test is that some client had the stamp before any had the round.
But after a halt a block is sealed and opened in the same moment, so that test would fail with no flaw. The checker asks instead that the claim was *sent* before
anybody had the round, that no server says "pending" after serving the round, and that the stamp's header is the one in that block's rounds.

**That registration pauses no longer than agreement** is counted in blocks, and not in seconds. A plain limit on missed blocks would not do: an organiser tries one server
for each block, and with a third of them failing, one draw in 27 could lose three blocks in a row. So a block does not count if every server that had accepted the claim had failed.
One more miss is allowed, since a mirror's two upstreams can fail after it has handed the claim on. Both limits were set before the first run.

**"Within two blocks"** is taken to mean that the next block holds the claim, and the one after seals it. By the clock that is one to two blocks' time,
plus the time to agree on the second. A claim that comes in the last moments before a block may wait for the next.

## A server on an old disk took a confirmation back
At 7 members, a mirror that was restarted on a backup called a draw pending, 19 s after it had itself confirmed it. A look-up was refused only while the server
was behind with the *rounds*. But blocks are sealed minutes ahead of those, so an old disk soon had every round, and still lacked the newest block.

| option | why not, or what it costs |
| --- | --- |
| Leave it, since a pending stamp says how old it is | A server with an old disk must catch up before it answers. |
| Refuse whenever the clock says that a newer block may exist | Every server would refuse for some seconds of each block, and for the whole of a halt. |
| Refuse for a fixed time after a start | It is one more timer, and too short whenever the upstreams are slow. |
| **Refuse until the server has every block that could have been sealed when it started** | It needs only the time of the start. A server that starts while agreement has stopped answers 503 instead of pending until that goes on. |

## A member without a seat accepted claims
At 9 members, with no fault, one claim missed its block and took 63 s. It had been sent to a member that had left, which answered 202 and had no way to offer it.
Such a member now answers 503, so the organiser turns to another at once. A mirror may still hand a claim to an upstream that has left and still gives rounds,
but it hands each to two.

## On many machines
The checker signals processes and edits their folders, so its own faults need one machine. Giving it a process on each host would have been a second laboratory.
It got a step instead in which somebody else plays the fault, and then says what it was. That is enough for real power cuts at 120 members.

## The checks of version 2
Three runs at 120 members on 8 cores, at `9244778` and `6162ab1`, gave no wrong answer in 6.5 million reads. On that crowded machine they had up to 9.5 s between rounds.
They also showed that stamps could stop for 33 days at a handover, and that the newest were lost if every member lost its data. Those findings are among the reasons
for [registering in blocks](registering-in-blocks.md). The checker itself was wrong three times then. It looked stamps up too slowly to finish, it refused a cached range that
ends where the length of rounds changes, and it let stamps stop for good if the run ended within 3 minutes.
