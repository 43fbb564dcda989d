# T10: Retired keys fooled the TypeScript client, though an honest mirror was listed

**State:** fixed in part. **Found by:** a tester. **Test:** `is not fooled by two forgers in a first wait, though the honest server is slower`, `compares the lineages before it answers, when it is used again after a day`, `asks again within 90 s if the honest server gave no lineage at first`, `is not fooled by a committee that has retired since the last comparison`, `is not fooled by a committee that has retired one block after the last comparison`, and, expected to fail, `is not fooled by a retired committee, though the honest server takes three seconds`

**How it showed.** Two mirrors of three held a retired committee's keys, and a first `wait` gave their forged value. One such mirror fooled a client for hours if the honest one had answered 503 at its start.

**The cause.** A client that waited compared two lineages at its start, and the rest over minutes, to spare the mirrors handshakes. A server that had failed counted as compared for a day.
And silent servers had only 200 ms, so an honest one that was a little further away came too late.

A comparison was also trusted for a day. When the honest mirror showed the handover only afterwards, 5 real clients of 5 gave the forged round.

**The fix.** The rule is that of [G3](G3-retired-keys.md). No answer leaves until every server has streamed a round of its epoch or the one before, or has been asked for its lineage within the last block, and has replied or been silent for 0.8 s.

**What no client can do.** An honest mirror that is silent looks like a dead one, and dead ones must not stop a client. So if every honest mirror is down, or slower than that, forgers can still fool a client, unless its `committee` is newer than their keys.
It stops with `conflict` as soon as one answers. The 0.8 s is what the bound of one second for a first read leaves.

G3 has the proof, and the test is marked with that ID. With real programs and an honest mirror a second away, 8 clients of 8 gave the forged round, and at 50 ms none.

**The cost.** A client makes one handshake with each listed mirror at its start, and about every 45 s of use with each whose stream it does not follow. A silent mirror costs its first call 0.8 s, and also the first after a minute without one.
Four tests that counted those handshakes now count the new ones exactly. Their limits on time are unchanged.

The first three tests fail on 023d439, and the next two on cf67b38. With real programs, 5 clients of 5 gave the true round when the handover showed 8 s after their comparison. The tester's case of the busy mirror failed once more, since the minute was at first counted on a clock that stands still in sleep. It passes now.
The case of two forgers now ends with `conflict` in `connect`, before any call, which its script had to be told to accept.

A second tester kept the client's thread busy during the survey, and found [AT1](AT1-pause-spends-the-grace.md).

A third found [B5](B5-committee-skips-the-comparison.md). A prompt mirror that hid the last of 1,639 handovers did not make the client miss it at an honest one that took 0.7 s a page.

A fourth found that a forged lineage cost an honest mirror a second request ([Y4](Y4-forger-halves-the-wait.md)).
