# J9: An empty server kept whichever lineage it heard first

**State:** fixed. **Found by:** a review. **Test:** `TestASlowHonestUpstreamKeepsAnEmptyMirrorFromAFork`, `TestAnEmptyMemberTakesOnlyTheLineageThatMoreConfirmThanCanCollude`, `TestThievesWhoRuleTheNetworkFoolNoServer`, `TestThieves`

**Closed** by [one hearing](../one-hearing.md). A late server waits for confirmations, and P22 now asks for them at a start. That is the promise which the argument below took as fixed. That fix trusted the first upstream, and let `restore` go on without a majority, which was [b1](b1-first-upstream-trusted.md). What follows is the earlier history.

**How it showed.** In a test, one upstream had a retired quorum's keys, and answered 200 ms before the honest one. The mirror stored the forged rounds, and served them.
A first fix gave every upstream a second. A mirror that had been fooled all the same then kept the forgery for good, and a restore reported success. A member took the first lineage too, as did `restore` ([TC1](TC1-restore-takes-a-forged-history.md)).

**Cause.** A server stored whatever was proved by the lineage that it knew so far, and kept to that against any conflict.

**Fix** (`fetch.Fetcher.SettleLineage`). Every source's lineage is first read into a copy of the chain, and nothing is stored until each has answered, failed, or had a second since the last new handover.
So the server knows of a retirement before it sees a forged round. If two sources prove different handovers, it cannot know which is true, and ends with an error.

- A mirror does so if its blocks have run out. It notes in `unheard.json` which upstreams gave no answer. If the first lineage that one of those shows, however much later, contradicts what was taken without it,
  the mirror ends, and does not start again with that folder and that upstream.
- So does a member. It calls everybody in its list of addresses, and asks its `restore-from` servers.
  If more than f gave no answer, it goes on calling. Once more than f contradict it, it ends, and does not start again on that folder. Fewer cannot end it, or one thief could stop all members that had ever refilled.
- `restore` always does so, and also fails if any server proves another lineage later on.

**Cost.** Such a server starts fetching a second later if a source is silent, and checks each new handover twice. A member makes a call or more to each peer.
A thief of a retired quorum among the sources keeps it from starting, until its operator leaves that one out, or gives a member the lineage with `restore`. One that is silent at a mirror's start can end that mirror once, later.

**What no server can do.** If every honest source is down or takes over a second, the forged history is still taken. A mirror serves it until an honest upstream is first heard, and a member until f + 1 honest members are. The last test shows that, and is expected to fail.
Take two worlds. In one, the committee has never changed, upstream A is honest, and the other 39 hang. In the other, A holds the retired keys, and the 39 are honest and slow. The keys make the same signatures in both,
so until one of the 39 answers, the mirror receives the same bytes. P22 obliges it to serve in the first world, so it serves in the second. To wait for more upstreams breaks P22, and a longer wait only moves the line.
To go over to the later lineage is no cure, since a thief can be late too, and can make the longer lineage.

The same holds for the 5 s in which a later block must come ([QA2](QA2-mirror-fills-a-forged-past.md)), where the first world is a chain that has halted at its handover.

**What was run.** The tests of the mirror and of `restore` fail on the code before their fixes. The member's tests call the new steps themselves, so they could not be run on the old code. The mirror's case was not played on real processes.

A second tester checked the first fix by reading: only a quorum's certificate can end a mirror or lengthen its wait, so that 39 colluders can do neither.

Another tester played the second fix on real processes, and found a paused mirror ([AQ1](AQ1-paused-mirror-takes-a-fork.md)), a second copy of the forgery ([AQ2](AQ2-forgery-beside-the-keys.md)) and erased keys ([AQ3](AQ3-forged-removal-erases-keys.md)).
The error at a start now names both sources, since it had named only the slower, which was mostly the honest one. Two tests now run a whole member, and each fails if one of the two steps is left out.
