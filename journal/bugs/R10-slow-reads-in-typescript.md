# R10: With bad mirrors, a TypeScript read took over 5 s

**State:** fixed. **Found by:** the promise check. **Test:** `a new watcher's read takes at most 5 s, though three servers of six ignore reads`, `each of a watcher's reads takes at most 5 s, though the first 4 servers of 15 ignore reads`, `a read finds the one server that has recovered, however many reads have just failed`, `a burst of reads does not fail in a browser, which makes a seventh request to a host wait`

**How it showed.** Reads first queued for 5 to 10 s, with one bad mirror or none. [T8](T8-reads-queue.md) mended that, but reads still took up to 7.1 s while three mirrors of six were bad,
and 5.3 s while one held rounds back.

**The cause.** No rule bounded the whole of a read. It waited 2 s in a line whose places were held by requests to silent servers, 250 ms for its first server, and 3 s for each wave of further ones.
That makes 5.25 s once the first two servers are silent. One mirror was enough, because some clients of the promise check list it under four addresses. Reads also went back to
the two servers that had the streams, and could fail for lack of retries while a good server had not been asked.

**The fix.** A read that has no answer 2 s after its call goes to every server, and a failure always sends it to another. Each server has a line of its own, in `js/src/client/lines.ts`, which has two places
until the server answers. The next read goes to the server that won the last. The waves and the three shared lines are gone.

[G7](G7-burst-of-reads.md) had a sibling in browsers, where requests beyond six to a host wait inside the browser while their time runs out. There a line has at most four places.
Lines also bring the risk of [AG1](AG1-request-never-sent.md), so a denial is not believed early while a read waits in one. `a slow clock and a liar deny no round to a read that waits in line at the honest server` fails without that rule.

**The cost.** While every server fails, each read goes to all of them, where retries used to be a tenth of reads. While every server takes over 2 s, each but the first has two more requests under way,
and an abandoned one costs a handshake. At 7.5 reads a second and four servers that took 3 s, that made 533 requests for 225 reads. A burst opens up to 64 connections as soon as the server answers, and no longer after 2 s.

**Run.** The four tests fail on cf67b38. Real clients of both versions watched and made 7.5 reads a second, at six real mirrors that were made hostile as in the promise check. The hostile addresses came first in their lists.

| fault | slowest read before | after |
| --- | --- | --- |
| one holds rounds back | 7.1 s | 2.0 s |
| three hold rounds back | 6.3 s | 2.0 s |
| three answer reads after 3 s | 5.1 s | 2.1 s |
| three ignore reads | 56 of 150 failed at 10 s | 2.1 s, and none failed |

With lists in random order, one that held back cost 5.27 s before, and waves of three to five failed 44 reads of 596. None failed after, and the slowest took 2.1 s. The promise check itself was not run for this file.

In Node, no read of a burst of 1,000 failed, before or after. It takes about 7 s, because the client's one thread needs 6 ms or more to check each round: see [H9](H9-burst-outruns-one-thread.md).

A second tester had real clients read while the one good mirror of eight kept changing, and the rest hung, dripped, denied or refused. None of 898 reads failed, and the slowest took 2.7 s.
