# R12: A crowd of Go clients that was short of cores stayed late for minutes

**State:** fixed in part. **Found by:** the promise check. **Test:** `TestAPauseOfTheClientCostsItNoStream`, `TestAClientThatIsShortOfCoresAsksNoMoreServers`, the tests of `client/crowd_test.go`, such as `TestAClientThatLostAllMirrorsMakesOneHandshakeWithEach`, and `TestAClientThatLostAllMirrorsMakesThreeHandshakesBeforeItsNextRound`

**How it showed.** After the fix of [G8](G8-two-streams.md), 1,200 clients that shared three cores and made 800 reads a second were 19 s late when mirrors died in waves.
From a halt on they were 76 to 117 s late, though all servers had long been well. No round was wrong or skipped.

Some reads "failed after 0 ms" with "context deadline exceeded". The check makes a read's context of 10 s, and then notes the time. Its goroutine had waited
for a core between the two, so the context had ended when the call began. The client was right to refuse, but its own work had made that queue.

**Causes,** from profiles and counts of handshakes and requests by their reason. No one function stood out. The crowd can pay for about 1,100 handshakes a second, and most troubles called for more.

1. The client took its own slowness for the mirrors' silence, and so gave streams up, hedged and dialled. Each of its timers woke twenty times a second, and each answer woke every waiting request.
2. Nearly all reads were of rounds that the streams had given, or were about to. Each still needed a request and a connection, so they piled up in an outage and dialled beside the streams.
3. In a halt and at its end, each read dialled every mirror. That filled the mirrors, which closed streams, which were dialled again.
4. A mirror that is catching up refuses streams, and each refusal threw a sound connection away. One client made 53 handshakes in 15 s.
5. Rounds that come all at once outran the 16 that a client kept, so a caller read them again one by one. They also outran the other mirrors' streams, so each mirror was dialled for its lineage.
6. Every stream's copy of a round was decoded and checked.

**The fix.**

1. Limits on silence run on a clock that stands still while the process is late (`client/listening.go`). An answer wakes one waiting request.
2. `Get` and `Latest` take what the streams have given, and a read ends when a stream gives its round.
3. In a halt, mirrors are asked on their streams' connections ([R13](R13-stuck-stream-speaks.md)). Reads wait up to 4 s for streams that are bringing overdue rounds. A connection that only confirmed a denial is closed after 4 s.
4. A refused stream's connection is used again, for up to 30 s.
5. A client keeps 64 rounds, and a watch that is so far behind keeps its streams. A stream compares lineages on its own connection, when it opens and in a halt ([R16](R16-opening-passes-for-comparison.md)).
6. A copy whose hash is known is not checked again.

**Attempts that were undone.** Closing idle connections at each heartbeat cost a handshake too many. Heartbeats that stood for answers gave a false halt (R13). Brief connections for all reads caused
[R15](R15-owed-handshake-wasted.md) and [R17](R17-distant-mirror-not-heard.md). A wait of only 2.75 s for the streams' checks left a slow crowd dialling all through a halt.

**The cost.** In a halt, a waiting client's `Latest`, or `Get` of an overdue round, takes up to 3 s to fail, and up to 4 s as the halt begins. It took 1 s with two streams.
`Latest` gives the streams' newest round until that is stale, so a round that every stream holds back shows there up to 3 s late. A client that reads renews its further streams' requests every 6 s, and not every 12 s.
A client keeps 48 more rounds. A process that is short of cores finds dead mirrors later by the wall clock. The TypeScript driver still counts its own pauses against streams.

**What that left.** A client that had lost all its mirrors needed a handshake with each: it cannot tell slow mirrors from those that hang, and its first round must wait for every mirror's lineage.
For this crowd that is 7,200 handshakes, or over 6 s of its cores, before the reads and comparisons that still dial beside the streams. Clients that have cores of their own do not queue in that way.

**Run.** The tests of causes 2 to 5 fail without the fix. Cause 6 has no test. These are the crowd's worst lags in seconds, each from one whole run of the promise check. The last had two cores for the mirrors and not three, on a busy machine.

| with | mirrors die in waves | all are killed | a halt | afterwards | all lose their data |
| --- | --- | --- | --- | --- | --- |
| no fix | 19 | 15 | 76 | 95 | 117 |
| the clock, and heartbeats as answers | 1.8 | 15 | 23 | 38 | 47 |
| the same, in another run | | 14 | 23 | 26 | 2.8 |
| this fix | 1.7 | 14 | 14 | 0.7 | 0.2 |

In the last run P30, P31, P38 and P42 to P44 were kept. P32 to P37 were unsure, with 332 late events, where the run before had some 3,900. **The crowd now recovers, but is still 14 s late when it must dial every mirror at once.**
That run also broke P49, with second streams of up to 353 ms. Whether the fewer cores caused that was not settled. Shorter runs of earlier versions of this fix had lags of 18 to 24 s at the end of the halt.

A second tester attacked the answers from streams. By reading, none skips a comparison or shares memory. Runs found [AC1](AC1-feigned-backlog.md), [AC2](AC2-slow-clock-old-latest.md) and [AC4](AC4-watch-outruns-its-stream.md),
and one more cost: while every round comes 8 s late, `Latest` takes up to 6 s to give its `StaleError`, since it waits for the streams twice.

**The rest of the fix** came with [one line for each server](../go-client-lines.md#how-many-handshakes-come-before-a-round), which has the figures. A client with no feed dials one mirror at a time, three at most, and takes its round from the first that answers.
A client that is new or late still dials every mirror, because its hearing must, and its streams then use those very connections.
Hundreds of clients that share one core are still late after a halt, by up to 20 s in those runs. That time now goes mostly to checking the overdue rounds.
And [the benchmark's 40,000 waiters collapsed once](../trusted-benchmark.md#the-faults-which-collapsed-before-they-began) as they arrived.
A small run did the same, and [the cause there was the load's own](../full-cores.md): its requests waited behind its handshakes. `TestACrowdsRequestsDoNotWaitForItsOtherHandshakes` holds the fix.
After a crash of all mirrors, on one machine with them, those waiters still needed 11.7 s. [KB21](KB21-briefs-load-loses-reads.md) has the causes of that.
