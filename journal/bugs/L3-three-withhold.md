# L3: Three of eight mirrors that held rounds back delayed a crowd for 5.7 s

**State:** fixed. **Found by:** a review. **Test:** `TestEveryScenarioKeepsThePromiseOnMirrorsSizedByTheGuide`, `TestCrowdedMirrorsKeepClientsOnTime`

**How it showed.** The simulation `three-withhold` had been eased from 8 mirrors to 16. With 8, the longest wait was 5.7 s.
Eighteen other scenarios were judged by no test, and some by limits of up to 45 s.

**Cause.** That of G8: a client whose two streams were withheld had to search.

**The fix** and its cost are those of [G8](G8-two-streams.md). Every scenario is now judged by the promise, on mirrors sized as the guide says.

**Run.** There the longest wait in `three-withhold` is 2.3 s. On the eight crowded mirrors of the old test it is 4.8 s, within the old limit on time.
A client there makes 10 handshakes, where the old test allowed 2. `readers-lose-one` keeps its limits only on mirrors sized by the guide.
On the crowded ones it had passed for two seeds of six, and now some reads fail for each of the six.

A second tester restored the check of `readers-lose-one` on crowded mirrors, where it is expected to fail as [Z3](Z3-crowded-mirrors.md).
