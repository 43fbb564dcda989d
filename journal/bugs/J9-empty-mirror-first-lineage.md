# J9: An empty mirror kept whichever lineage it heard first

**State:** fixed in part. **Found by:** a review. **Test:** `TestAnEmptyMirrorHearsEveryLineageBeforeItStoresAnything`, `TestAnEmptyMirrorChoosesNeitherOfTwoLineages`, `TestASlowHonestUpstreamKeepsAnEmptyMirrorFromAFork`

**How it showed.** In a test, one upstream had a retired quorum's keys, and answered 200 ms before the honest one. The mirror stored the forged rounds, and served them.

**Cause.** A mirror stored whatever was proved by the lineage that it knew so far, and kept to that against any conflict.

**Fix.** A mirror whose blocks have run out, as on an empty or an old folder, first reads every upstream's lineage into a copy of its chain, and stores nothing until then. So it knows of a retirement before it sees a forged round.
If two upstreams prove different handovers, it cannot know which is true, and ends with an error.

**Cost.** Such a mirror follows its upstreams a second later if one is silent, and checks each new handover twice. A thief of a retired quorum among its upstreams keeps it from starting, until its operator leaves that one out.

**What is left.** If every honest upstream is down or takes over a second, the mirror still takes the forged history. The last test shows that, and is expected to fail. A slow upstream cannot be told from a dead one,
and to wait for all would let one dead upstream stop every new mirror, against P22. By reading, a member with an empty disk also keeps the first lineage that it hears. That was not tried or changed.

**What was run.** The first two tests fail on the old code. The case was not played on real processes.

A second tester checked by reading that only a quorum's certificate can end a mirror or lengthen its wait, so that 39 colluders can do neither.
