# Coming back quickly, all at once

All members here were real processes on one machine. Single runs are given as such.

## A start that fed itself

On 32 cores, 300 members had not started after 100 s, and 45% of the machine was in the handshakes of hearings.
On five cores, 120 members had made 172,000 handshakes after a minute, and were making 3,000 a second.

**The roofline.** Each pair needs two links, and two calls for the first hearing. That is 28,700 handshakes at 120 members and 180,000 at 300.
One costs about 1.2 ms at both ends together, of which half is TLS, and the rest sockets, stacks and the collector. So a start needs 1 s or 7 s of 32 cores.
The cost of a handshake was not the problem. Five rules each made more work when the machine was slow.

| rule | now |
| --- | --- |
| A hearing that lacked confirmations was held anew each second, with up to four calls open to each source. Each copy of a fetched block began another. | Late answers count, so only those who have answered in vain are asked again. Copies share a hearing. |
| A handshake was given up after 5 s, and a call after 10 s. | Both get 30 s. The kernel still ends one after 10 s if the other machine is gone. |
| A member whose blocks had run out held hearings after 1, 2, 4 and 8 s, although each had succeeded. | A confirmation lasts 30 s unless the member has taken a handover since its start, and a quorum on old links needs none. Blocks and handovers still need their own. |
| A call was ousted after its handshake if 32 were open. One preempted answer, charged by the clock on the wall, could hold them all for 1.5 s. | A hearing's call that names no header is answered at once. |
| The second end dialled after 1 to 2 s, and its link replaced the first if it took over 5 s. | Its dials are spread over 25 ms a member, and it yields by when it began. |

| 120 members on five cores, one run each | all are linked after | handshakes until then |
| --- | --- | --- |
| before | not seen in a minute | 172,000 |
| with the first two, but for the copies | 33 s | 63,000 |
| with all five | 16 s, of which 10 s is the processes' own start | 17,900, where 14,280 are needed |

The changes were not timed one by one. Next came the halt's own talk: every member asked every other for the round each second.
While that round is not sealed, nobody can have a share, so a member now asks only the f + 1 that it needs to confirm the halt.

On 32 cores, 120 members then opened round 1 after 29,156 handshakes, which is 2% over the roofline. And 300 were linked after 19 s, and opened their first round after 129 s and 214,000 handshakes.
Nearly all of that time was their first two blocks. When all 300 restarted, a round came after 23 s.

**Not built.**
- *Resuming the fast lane's session for the bulk lane* saves four signature operations, about a sixth of one handshake in four (calculated), and nothing at a restart unless tickets' keys are kept on disk.
- *A limit on the handshakes under way* would cost a far member several round trips, and a hearing must reach all its sources within 0.75 s.
- *Asking over the links that a member has dialled itself* would halve the calls. But such a link leads to the address of its time, and not to the one that the operator lists now.

A member that is half a second late with a block still fetches it, and holds a hearing of n calls for that. At 300 members about 50 did so for the second block.

## A restart of all

With 46 members on five cores, the next round took 2.8, 3.0 and 3.1 s, though the cores were idle for a seventh of it. Counting each member's messages showed it standing still for 0.7 s at a time.
We take the cause to be agreement's threads of low priority, which keep one of Go's processors, and hold up its collector, while they wait for a core.
Such work now stands still while the member is about to open overdue rounds: for at most 3 s after a start, and 1 s after a batch of a backlog (`reveal.Service.Hurry`).
That alone gave 1.8, 1.9 and 3.6 s. In the last run, 2.2 s passed before the member's first line of log, on a disk that other work shared.

What is left is the store's start, which syncs about 80 files and reads its newest blocks past the cache, the links, and the dealers' proofs of the first epoch.

## A backlog

**The roofline** is about 1.4 ms a member a round at 120 members (estimated from profiles): a third to interpolate, a quarter to decrypt, and most of the rest for one message to each peer an epoch.
That is 95 rounds a second on 16 cores, and somewhat more for the first 64, which are decrypted during the halt. Beyond the sealed rounds, agreement sets the pace.

We had guessed that arithmetic was nearly all of it, and had planned to let a few members open each batch for the rest. It was 38%. Messages took 25%, and the collector 16%.

| 64 members on five cores, one run each | 100 rounds reached the mirror in |
| --- | --- |
| before | 2.55 s |
| openings from a peer are checked an epoch at a time; the shares of neighbours are interpolated, whose coefficients are small; nobody is asked for what cannot help | 2.29 s |
| and 24 MiB more garbage between collections (`offpeak.AllowGarbage`) | 1.50 s |

Up to 1.2 s of each run was the wait for the next question, so the differences are rough. With 120 members on five cores, the halt's own questions filled the machine, and runs differed twofold.

## A short period that never caught up

`devnet --members 7 --period 50ms` stayed late for good. We suspected the backlog's path, and it was agreement. Seven members had one round in an epoch, so they made 20 epochs a second,
and a block of 28 s took 28 to 36 s of five cores. Overdue rounds are paced while few are sealed, which looked like a slow backlog.

| on five cores, one run each | a block takes, for each second that it covers |
| --- | --- |
| before | 1.0 to 1.3 s |
| The store read a block's whole seal for each of its 1,132 records, to hold that to its header. It now remembers the last seal. This was 8% of the CPU, and cheaper checks came in meanwhile. | 0.9 s |
| A default epoch covers 250 ms if the members allow, which gives seven members three rounds. | 0.3 s |

Started 20 s late, the chain is now on time after 29 s. With `--rounds-per-epoch 1` it still needs more cores than these.

## A third falls silent

If a mirror's three chosen upstreams fall silent, it gets the round from a standby. Unless that is one of the round's openers, it has the round 200 ms late, which with the sweep of the waiters leaves nothing of 300 ms.
An opener can see this coming: three active members that were heard in the last round have sent no share 40 ms after a quorum has. It then tells the quiet members at once.
In the machine's simulation their lag falls from 214 ms to under 60. The mirror has new chosen upstreams by the next round. A false alarm costs only that the quiet members work during the peak.

## At full size

[The results](results/before-the-whole-target.md#coming-back) have the commands. Each was run once, and the host took 13 and 22% of the machine in two of the three runs. So those show neither that a target holds nor that it cannot.
The release a16f3d4 was measured by `chaos kill-all` and `long-halt`, on 16 cores with shaped links, at 6 s and 21 rounds a second. The methods differ.

- **All restart.** A mirror was on time after 7.5 and 2.0 s. In the first, 1.6 s lay between the first member's start and the last one's. Before `Hurry`, on a quiet host, the next round had come after 2.7, 2.6 and 2.6 s.
- **The backlog.** Rounds 9 to 90 reached a mirror in 2.08 s. Rounds 9 to 30 took 1.16 s of that, and the other 60 came at 65 a second. The first came over 2 s after the paused members woke, partly since those distrust what they read in their first second.
  We guess that the slow beginning is their reading of 160 s of questions. No profile was taken.
- **A third falls silent.** The first strike cost nothing that shows: 108 ms, where the slowest waiter in health took 104. The second began on a machine that had not recovered from the restart.
  The start of 39 members takes about 20 core-seconds on the crowd's own machine (calculated), a second before a round is due, so that round would probably miss on a quiet host too.

## Profiles of the two misses

Each is one run under `perf`, over all 120 members. Both targets are still missed.

**The backlog.** Our guess about old questions was wrong: all reading of links was 7%. The halt outlasts the links of the paused half, so about 10,700 must be made again (calculated).
The 16 cores were full for 3.8 s. Of 77 core-seconds in 7 s, handshakes took 19%, and the paused members' overdue scrubs 3%. Interpolating, decrypting and checking the next block took most of the rest.
So the roofline of 95 rounds a second left out about 0.9 s of the whole machine. With that, 82 rounds need 1.8 s, which is 46 a second (calculated), if the handshakes fall among the rounds.
Reaching 50 needs the bulk lanes to wait for the backlog. But a peer counts as linked only with both lanes, and the rule that ends a halt counts linked peers, so we left it.

**The restart of 39.** The members used 37 core-seconds in 4 s, and 13 to 26 cores for the 1.4 s around the due time, on the machine that also carries the mirrors and the crowd.
Handshakes were 27%, preparing epochs about a fifth, and each process's own start 12%. No one part is enough to bring that into the second before the round, and separate machines would not share this cost.
That run's worst lag p99 was 565 ms. One run without `perf`, after [the change to garbage](a-members-cost.md#why-memory-rose-and-what-came-back), gave 369 ms, which we do not credit to the change.
With that change, a restart of all had a mirror on time after 2.1 s.
