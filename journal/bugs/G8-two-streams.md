# G8: Mirrors that held rounds back delayed a watcher for over 5 s

**State:** fixed. **Found by:** a tester. **Test:** `TestMirrorsThatHoldRoundsBackDelayNoRoundByFiveSeconds`, `TestMirrorsThatTurnInAHaltDelayNoRoundByFiveSeconds`, `TestWatchHasNoGaps`, `TestEveryScenarioKeepsThePromiseOnMirrorsSizedByTheGuide`, `TestAFullServerGivesTheNewestFurthersPlaceAwayBeforeAnyOther`

**How it showed.** With six of eight mirrors sending only heartbeats, real clients waited 9.8 s. When three turned so in a halt, clients had their next
round up to 70 s after the honest mirrors. The promise check found the same, as R8. No round was wrong or skipped.

**Cause.** A client had two streams, and two liars look just like a late beacon. No timing can tell them apart.

**The fix.** A client keeps a stream from every mirror in its list, in Go and TypeScript. Probes, rotation and the choice of which stream to close are gone.
[The specification](../../docs/SPEC.md#following-the-beacon) has the rules. A first trial had faults, which shaped them:

- It was worse than no fix on mirrors with too few places. So streams beyond the first two have the role `further`, a full mirror closes those first, and a client backs off from a mirror that does.
- Its many second streams made one mirror's death cost 0.28 s, and a halt's backlog 6.8 s. Further streams are now written after the seconds, and give way to the firsts. Those figures are now 0.23 s and 0.05 s.
- It searched for the streams that it lacked only after 4.6 s. A search now begins after 400 ms, since a client that lacks none has nothing to dial. `TestWatchHasNoGaps` has its 1 s again.
- In a run with real clients, a restart of each mirror in turn then sent all reads to the one that was restarted first. Reads now have an order of their own (`TestLostStreamsLeaveTheOrderOfReadsAlone`).

It also ends two admitted limits. Clients return to a mirror that has recovered (`two-return-and-six-withhold`), and a pinned client no longer lags 8.2 s
after a halt among 39 hostile mirrors (`halt-and-39-withhold-pinned`).

**The cost.** A connection to every listed mirror, and a copy of each round from each. 40,000 clients with lists of eight need 24 mirrors, where they needed ten.
A mirror from before this fix refuses the new role, so mirrors must be upgraded before clients. A dead mirror is dialled about every 16 s.
If 40,000 clients crowd onto eight mirrors as before, they make several times as many handshakes, and some simulated cases are worse than they were:

| on crowded mirrors | before | now |
| --- | --- | --- |
| one dies while all clients read: the worst lag, for six seeds | 0.22 s, and once 1.3 s | 0.2 to 1.1 s |
| all are behind proxies that buffer: the worst lag | 7 s | 9 to 10 s |
| the crowd starts at five mirrors: the first round | 4.5 s | 5.2 s |
| all restart together: the longest wait | 7.3 s | 9 s |
| 39 of 47 turn hostile: until all are on time again | 9 to 18 s | 13 to 33 s |
| the same: the longest wait | 6 to 22 s | 6 to 7 s |

**Run.** The first two tests, and `TestWatchHasNoGaps` with 1 s, failed before and pass now. The tester's case with real processes passes: the longest wait was 2.2 s with six of eight
holding back, and 2.9 s with three after a halt, on cores that other runs shared. With six real mirrors over TLS and 620 clients, one mirror was killed, all were restarted in turn, and three were paused.
The 120 clients on a core of their own had every round within 258 ms of its due time. The promise check was not run, since it needs more cores.

A crowd that starts within 2 s on too few cores of its own stays late for 20 s or more: 750 clients in one process on one core did so before this fix, and after it.
With 1,200 on two cores it happened in three runs of four after the fix, and not in the one run before it. Sparing the mirrors a search while all handshakes are slow did not help.
With enough cores for the clients, 1,100 had their first round within 2 s from mirrors that shared one core.

A second tester ran real Go and TypeScript clients through waves of ten kinds of hostile mirror, behind nginx, and beside the programs of cf67b38 both ways. No round was skipped, repeated or 5 s late,
and nothing leaked. Halts showed two faults, [Z1](Z1-slow-refusals.md) and [Z2](Z2-stranger-takes-further-streams.md). The old checks of 39 hostile mirrors on crowded ones were restored, and pass with their old limits.
