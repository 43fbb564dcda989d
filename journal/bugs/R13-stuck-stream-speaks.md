# R13: A stuck stream made a Go client report a halt that was none

**State:** fixed. **Found by:** a review. **Test:** `TestAStuckStreamDoesNotSpeakForItsMirror`, `TestReadsInAHaltHearEveryMirrorOnTheStreamsConnections`

**How it showed.** Seven mirrors feigned a halt. The eighth answered reads truly, but its stream had gone to a machine that was stuck. `Latest` gave a `StaleError`, and had never asked the eighth.

**The cause.** The first fix of [R12](R12-crowd-collapses.md) took a stream's heartbeat for its mirror's answer, to spare a crowd the connections for reads.

**The fix** (`client/halt.go`). A heartbeat is no answer. In a halt, the stream of a client that reads asks for one event at a time. Between two requests it reads the overdue round on its own connection,
and that answer serves all the reads that were waiting before it was sent. A read that has had none within 2.75 s makes a request of its own. The TypeScript client never took heartbeats for answers.

**The cost.** In a halt, a client that both waits and reads makes up to two requests at each mirror in 2.5 s, where it made one in 5 s. While a stream's long request from before the halt runs out, its reads may dial that mirror.

**A test was replaced.** `TestAReadInAHaltMakesOneRequestIfTheClientHasStreams` demanded that the other mirrors get no request, which is this bug. The second test above keeps its limit of 3 s, and bounds requests and connections.

**Run.** The first test fails without the fix, and passes with it.
