# S6: Idle strangers kept mirrors out of a member's public port

**State:** fixed. **Found by:** a tester. **Test:** `TestWhatAMirrorNeedsToKeepUpIsServedThoughEveryPlaceIsTaken`, `TestSilentVisitorsKeepNobodyOut`, `TestANetworkPaysForTheLargeAnswersToItsVisits`

**How it showed.** When 300 networks held one idle connection each, a mirror whose only live upstream was that port got no round. The promise check saw the same, as R5.

**Cause.** The port refused whoever had no place, and nothing tells a stranger from a mirror. More places would only raise the price.

**Fix.** A vital request needs no place. A connection that would have been refused is a *visit*: it gets one answer at once, and is closed. The mirror asks again within a second.
When 256 visits are open the oldest goes, and large answers are charged to the visitor's network.

**Cost.** A visiting mirror has each round up to a second late. It gets no blocks, shares or claims from that port, so it may log that agreement has stopped.
Strangers can make the member send 34 Mbit/s more (calculated). By reading, over 1,024 busy networks can still keep the seals from a mirror, which SECURITY.md counts among the large floods.

**Runs.** The tests fail on the old code. The longest wait for a round was 2.6 s in each of the scenes `crowd-39`, `crowd-300` and `crowd-busy`, and 2.0 s in the control of `crowd-300`.
The other two controls, and the promise check's steps for R5, were not run.

A second tester started a mirror while 300 networks held every place of its one upstream, and it answered all of 200 requests for `latest`.
