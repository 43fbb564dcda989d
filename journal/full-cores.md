# Delivery when the cores are full

[The benchmark](trusted-benchmark.md) left a crowd that collapsed as it arrived, lost reads in every run, and slow returns after a crash.
*Small* runs below are an eighth of the brief's load: 5,000 shipped waiters, 37,500 reads a second, eight mirrors and four members, on four busy virtual cores.
What the same work cost there changed by half from one minute to the next, so the product's changes were judged by **switching them with the round's number within one run.** Other figures are single runs, in ms.

## The collapse was mostly the load's own
The first small run collapsed: 39,993 of 40,000 deliveries were missed. It completed 32,439 handshakes, **and asked for 105 streams.** Real Go clients beside it were at most 153 ms late.

So the guess, that mirrors sign for dials which have timed out, was at most a part. The load made each handshake in a goroutine, and thousands of those kept its event loops from their processors.
A loop then sent a stream's request later than the second that the rules allow for its head. The waiter gave the connection up, was starved, and dialled all eight mirrors again.

| change to the load | small runs |
| --- | --- |
| **Handshakes are coroutines of the loop, which begins a dial only when it has nothing else to do.** | By itself: none missed, and no read lost. |
| A reader takes the first answer of any try, and keeps that connection. It used to drop one that was 250 ms slow, and then to give each dial 250 ms. The Go client does neither. | Not measured by itself. |
| Readers have a high priority, and look at their sockets each millisecond and not four times as often. | Reads were sent 4 to 6 late at p99, and not 17 to 24. |
| A waiter keeps a slow handshake for 5 s, as the Go client does. Hanging up had cost it its turn and its session ticket. | None that we could tell. It is only more faithful. |

After a crash of all eight mirrors, every waiter was on time in 2.3, 2.9 and 3.4 s, with no read lost. The last had all of these changes.

## The product

| change | gain by itself |
| --- | --- |
| Ranks from 2 on call `sched_yield` after every 16 copies, for 385 ms at most | The median round's read p99 fell from 188 to 107, and it was lower in all ten pairs. Lag stayed at 101 and 103. Yielding after every four gave 112, and a lag of 132. |
| A sweep of leases has every core for two ranks, and yields after each later batch | With 125,000 clients the median round's lag p99 fell from 219 to 188, over seven rounds each, whose ranges overlap. |
| **At a full mirror, a hello that queues behind 64 networks is the first to lose its place.** Each had pushed a working stream out, whose client then added a hello. | 12,000 waiters met five full mirrors that shared one core. Of 84,000 deliveries 45 were missed, and not 10,864, and 15,000 reads a second were answered, and not 1,000. That is one run each, and the worse one shared its first minute with a build. With 5,000 and 8,000 waiters hardly a dial went unanswered, and nothing changed. |
| A dial that has been overtaken holds no rank | [FE1](bugs/FE1-overfull-mirrors.md): 9 to 12 s, from 23 to 31. |
| A stream that is first three times in a row takes the first place | Half of [CK2](bugs/CK2-bad-mirror-keeps-its-rank.md). |

A yield costs nothing on an idle core, and unlike a low priority it holds no lock meanwhile. **Spreading the ranks over the period was not built.** `lab/storm` demands every round within 500 ms beside 39 mirrors that hold rounds back,
and the only good one may have the last rank. That also rules out sending later ranks only every other round. Yielding makes them late only where something had to be.

## What failed
- **Handshakes that yield too.** A mirror cannot tell a client's first from its eighth, and the return after a crash took 8.2 s.
- **A high priority for the waiters.** Their lag p99 was 53 to 79 in five healthy rounds, but their handshakes then starved the mirrors: 5.4 and 6.3 s after a crash, with reads lost. Lowering it for each handshake gave 7.6 s, and a stall of 866 in health.
- **Taking back a client's other dials once one has brought the round.** It was written, and dropped unmeasured. The Go client finishes a handshake that the rules have given up, so only the load would have gained.
- **Letting any of the million's workers read any tap.** Two small runs needed 6.9 and 22 s after a crash, so it was undone. In the worse one the rounds themselves were late, probably for a stalled disk.
- BBR, the machine's congestion control, was about 1% of a profile, and sending bare acknowledgements less.

## On 32 cores
All had 120 members, 40,000 waiters and 300,000 reads a second. Windows of seven rounds hold no vote on a block, and all but the last two runs came before the rule for hellos. No answer was wrong.

| run | missed; reads lost | lag p50; p99 | read p99 | cores: mirrors; load |
| --- | --- | --- | --- | --- |
| five runs with only the coroutines and trial yields, while the host took 8 to 34% | 0, but 558 on five mirrors; 1.7 to 10 million | p99 352 to 2,359 without a fault | never | |
| 24 mirrors | 0; 0 | 81; 184 | 1,704 | 13.2; 13.3 |
| the same, with the waiters at a high priority | 0; 0 | 65; 172 | 877 | 12.0; 12.8 |
| five healthy rounds, | 0; 0 | the slowest 244 | 688 | 12.2 |
| and then all crash | 0; **3.2 million** | all were on time in **11.7 s** | never | 12.8; 14.9 |
| five mirrors, which have places for 2.2 streams a client | **43**; 0 | 55; **1,524** | 2,064 | 11.3; 13.6 |
| `75e1413`, 24 mirrors | 0; 0 | 63; 152 | 983 | 12.4; 12.8 |
| `75e1413`, five mirrors, while the host took 5.5% | **13**; 0 | 67; 199 | 3,834 | 10.7; 12.2 |

The first five show that the crowd no longer collapses, even on two thirds of the machine. One of them had a crash, and needed 21.5 s.
In the last run only 12,588 dials were answered, against 101,447 dials and streams given up, and 2.4% of TCP segments were sent again. The mirrors' one goroutine for accepting may be starved by the reads, so that their listen queues overflow. That was not checked.

The million on leases missed nothing. Their slowest client took 267 in health, and 407 when a busy mirror died. The best round's p99 was 201, and the median round's 279, faults included.
**After a crash they needed 12.3 s,** and the crowd dropped 5.9 million answers, while real clients beside it were at most 2.5 s late.
With 125,000 on four cores it took 7.9 s with 40% of the cores idle, probably since a worker that got most answers never rang its own clients' timers. Sharing the timers gave 4.2 s, and the large run had that.
Clients ask for seals too early only because the benchmark shortens the lookahead, which left 107 s sealed where they look up to 120 s ahead.

## The roofline
In a small run's profile a read over TLS cost the mirror 20 µs and the load 19, and a copy 14 and 11. Six tenths are the kernel's, and no function has over 7%. The rest is calculated.

- **Eight cores.** 300,000 reads and 160,000 copies a second are 8.2 cores at those prices, with no renewal or seal. A full machine of 32 charges half as much again.
- **Read p99 of 100 ms.** The first 440 ms of a period hold 175,000 reads and 320,000 copies, or 15 core-seconds of the 14 that there are, and 22 at the full machine's prices.
- **Lag p99 of 70 ms.** The first waiter has its round after 20 to 27, and rank 0 then takes 47 of all cores at those prices. That leaves nothing for reads, members or the busy mirrors' larger share.
- **4 s after a crash.** No roofline forbids it, since 40,000 first handshakes are about 35 core-seconds. But the mirrors took 2.2 s to return, the reads' backlog wants every core, and clients whose first dial is slow make up to eight.
- **3 s for the million.** Their leases need 16 million asks, and about 12 million more go to dead mirrors. At 3 to 4 µs for each end, that is 5 s of the machine.

No second machine was tried for the load. The virtual network that we could have had costs a core for a few hundred Mbit/s of ordinary packets, and this load is nearly a million packets a second.

## A second attempt, which failed
Five mirrors and the crash were played again on 32 cores, while the kernel's counters and the mirrors' metrics were sampled every few seconds. The sampling added some load, but was almost off in the second crash. The load was unchanged.

    tallylab bench --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s --rate 300000 --waiters 40000 --shipped \
        --mirrors 5 --rounds 12    # or --mirrors 24 --faults crash

| run | the host took | missed; reads lost | lag p99 |
| --- | --- | --- | --- |
| five mirrors, `fb16899f` | 8.8% | 7; 439,532 | 180 |
| with the trial below | 11.0% | 53; 1,191,392 | 356 |
| the same again | 5.0% | 84; 74,962 | 295 |
| all crash, `fb16899f` | 4.5% | 0; 6.8 million | the slowest 19.7 s |
| with the trial | 5.6% | 0; 5.6 million | the slowest 23.3 s, and all were on time in 22.0 s |

**The listen queues do overflow.** In the first run they did so 334,674 times, and 226,296 of the 299,187 segments that were sent again belonged to TCP's own handshake.
That begins with the reads. Before them, the five full mirrors accepted up to 20,000 dials a second with no overflow, and settled at 4,000 to 7,000. Under the reads they took about 2,500, and closed over half of those unanswered.
Evictions all but stopped then, so lost streams are probably not what misses a round. The machine was only 82% busy, while reads queued for seconds for a connection.

**The trial.** A busy loop yields once in 256 reads, and a handshake gets one turn at each yield. So the loop was made to yield after every batch of 32 while other goroutines wanted its core.
With two mirrors, 22,000 waiters and 130,000 reads a second on ten cores, read p99 fell from 4,260 to 385, and lag p99 from 340 to 150. Earlier helpers and shorter naps on top of it gave 1,557 and 164.
Those are single runs, and no queue overflowed in them, so they did not show the real fault. At full size the trial completed about three times as many handshakes, but the queues overflowed as before, and more was missed. It was not kept.

Why accepting is slow is still unknown. A trace of that goroutine at full size should come next. After the crash, overflows were fewer, but the mirrors dropped about 380,000 hellos in 25 s, on full cores.

## A shed handshake failed a read
In the promise check at 120 members, nine reads of a starting crowd failed, though six of their mirrors were good. Each mirror had dropped a queued hello, and the Go client then ended every read that waited for that mirror.
Now, if a server hangs up on a handshake after a second or more, the reads keep their turns for another dial, within their usual 5 s. To hang up at once is still to refuse, or a balancer with nothing behind it would hold reads up.
`TestAReadOutlivesHandshakesThatBusyMirrorsShed` fails without the fix. It has not been tried on that crowd.
