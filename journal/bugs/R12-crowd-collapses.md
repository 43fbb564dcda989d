# R12: A crowd of Go clients that was short of cores stayed late for minutes

**State:** fixed in part. **Found by:** the promise check. **Test:** `TestAPauseOfTheClientCostsItNoStream`, `TestAClientThatIsShortOfCoresAsksNoMoreServers`, `TestAReadInAHaltMakesOneRequestIfTheClientHasStreams`, `TestAnOldHeartbeatIsNoAnswerToARead`, `TestReadsInAHaltHoldAPlaceAtOneMirrorOnly`, `TestAWatchThatIsALittleBehindKeepsItsStreams`, `TestHeartbeatsMayComeInABunchOnlyForTheTimeThatTheDriverMissed`, and, expected to fail, `TestAClientThatLostAllMirrorsMakesThreeHandshakesBeforeItsNextRound`

**How it showed.** After the fix of [G8](G8-two-streams.md), 1,200 clients that shared three cores and made 800 reads a second were 19 s late when mirrors died in waves.
From a halt on they were 76 to 117 s late, though all servers had long been well. No round was wrong or skipped.

Some reads "failed after 0 ms" with "context deadline exceeded". The check makes a read's context of 10 s, and then notes the time. Its goroutine had waited
for a core between the two, so the context had ended when the call began. The client was right to refuse, but its own work had made that queue.

**Causes,** from profiles and counts of handshakes by their reason. No one function stood out: handshakes took about a third of the time.

1. The client took its own slowness for the mirrors' silence. It gave streams up, hedged, sent reads to all mirrors, and dialled for each. Go runs timers ahead of goroutines for which data has come, so even the timers that allowed for pauses did not notice.
2. Each of those timers woke twenty times a second, and each answer woke every request that waited for a connection. Both costs grew with the queue.
3. In a halt, every read of the present made a request at every mirror, and kept each connection for 30 s. That filled the mirrors, which close further streams first. Each stream came back and closed another.
4. A watch that read for 5 s to catch up lost all its streams, and then dialled them again.

**The fix.**

1. The streams' machine, and the reads' limits on silence, run on a clock that stands still while the process is late (`client/listening.go`). The machine allows heartbeats to come in a bunch for the time that was missed.
2. One clock serves all of a client's reads, and an answer wakes one waiting request.
3. A read takes a stream's next heartbeat for that mirror's answer (`client/heartbeats.go`). A connection that only heard a mirror is closed after 4 s.
4. A watch that is up to 64 rounds behind keeps its streams.

Closing idle connections at each heartbeat was tried, and undone. It cost a stream that was opened anew one more handshake than `TestALateBeaconStartsNoStampede` allows.

Counting the request that opens a stream as a comparison of lineages was also undone, after the whole run below. A review saw that it asks from the client's newest
handover, which may be a forger's, so an honest mirror's empty page would have passed for agreement. That was not played.

**The cost.** In a halt, a waiting client's `Latest`, or `Get` of an overdue round, takes up to 3 s to fail, where it took up to 1 s. A stream that is stuck at a mirror that is well speaks for that mirror until its request ends.
A process that is short of cores finds dead mirrors later by the wall clock. A waiting client wakes five times a second. One that seldom asks every mirror pays handshakes each time.
The TypeScript client has the machine's new rule, but its driver still counts its own pauses against streams.

**What is left.** A client that has lost all its mirrors dials them all as soon as a round is overdue, and so do its reads that have stalled. That is some ten handshakes, where two streams took about three.
A crowd that shares few cores is late until it has paid for them, and reads that keep arriving draw that out.

**Run.** The first, second, third, fifth and sixth tests fail without the fix. These are the crowd's worst lags in seconds, in single runs of some steps of the promise check, with a profiler, on a machine whose other cores were overloaded:

| with | mirrors die in waves | all are killed | a halt | afterwards |
| --- | --- | --- | --- | --- |
| no fix | 27 | 51 | 122 | |
| the clock | 2.6 | 13 | 41 | |
| and the heartbeats | | 14 | 23 | 34 |
| and the attempt that was undone, beside the fix of [Q6](Q6-retired-keys-forge-their-past.md) | | 13 | 74 | 88 |

In a whole run with the fix, the crowd had every round within 1.8 s of the first client through all the faults of some mirrors or members, and no read timed out. Its start took up to 4.3 s.
It was still 15 s late when all servers were killed, 23 s in the halt that followed, and 38 to 46 s afterwards, and some 19,000 reads timed out in those steps. **So it does not yet recover from those two together.**
