# Reads during a broadcast, and a load that says who spoiled it

Reads stopped while a mirror wrote a round to its waiters, however many cores it had, and some runs of the load lost a whole round for no known reason.
We built a mirror that serves both at once if it has cores for both, and took that out again, since it made rounds 25 to 40 ms later. The load now tells the machine's stalls from the servers'.
The price is that reads still pause for each broadcast, and miss their target of 15 ms at p99.

[The results](results/speed.md) have the final comparison. The figures here are from virtual machines of 32 EPYC cores, over loopback and without TLS, unless it says otherwise.
They are single runs of 10 to 16 s, in ms. **One build's figures differ by a third from run to run,** and far more when the machine's host is busy.

## Where the time goes
We profiled a mirror under the full load. Three quarters of its CPU were the kernel's, and no function of ours took 2%. In a broadcast alone, our own code
took about 3%. A write to a socket that has been idle for a period cost 15 to 20 µs there, twice what [we had measured on a Xeon](event-loops.md).
So there is little of our own work left to remove, and what can be chosen is who gets the cores.

## Who gets the cores
One mirror had 7 cores, 10,000 streams and 75,000 reads a second. By the guide, the streams need four cores and the reads three.

| during the writes | cores that write | read p99 | lag p99 |
| --- | --- | --- | --- |
| all reads wait, as before | 7 | 31 | 40 |
| three workers go on reading | 7 | 21 | 67 |
| the same | 6 | 20 | 66 |
| **the same** | **4** | **15** | **63** |

Lag rises whichever way the cores are shared, because the reads of the rush do need about three. So the writers might as well leave those alone.

**The first rule was to let reads have whatever cores the waiters did not need.** We dropped it by reasoning, before it landed. A mirror with six cores would have given
two to reads that need three. Its rounds would have been later, and its readers would have queued all the same. A flood of reads would also have got those cores.

So that mirror counted the reads of the last period, and divided by the guide's own rule of 25,000 a second and 2,500 waiters for each core.
If both fitted, each got its cores. If not, reads waited as they always had, so a flood could not take the writers' cores.

**The final runs showed that this was the wrong choice.** Over TLS, with exactly the guide's four cores, read p99 fell only from 24–34 to 18–25, while lag p99 rose from 37–45 to 66–77.
We had chosen on runs without TLS. In three more alternate runs, taking the sharing out cut lag p99 from 53–65 to 30–40, and raised read p99 from 35–63 to 48–145.
Delivery lag is the number that counts, and neither way met the target for reads, so the simpler one stays. We did not try sharing only where reads have far more slack.

## Long polls that woke beside the broadcast
A long poll that is not a plain `GET` of a round, such as a `HEAD`, has a goroutine, which woke as soon as the store had the round. One address with 12,000 of them
made the streams of a mirror on two cores late, with a p50 of 147 and a p99 of 236 over TLS. Now only a network's first 64 connections wake at once, as a mirror
behind this one needs, and the others wake after the broadcast. That gave 22 and 67, where no attack gave 20 and 54. These are single runs on a busy machine, of

    lab/scripts/floods.sh BIN 0-1 2-3 -streams -waiters 2500 -attack awaiters -conns 12000 -path '/v1/rounds/#?wait=60s'

## What else we tried
Five mirrors of four threads each had 300,000 reads a second and 40,000 streams. Each variant ran twice, and the host was quiet only the second time, which is shown.
The last column is from another run, in which wrk shared all the cores with one mirror. There nginx took 22 to 29.

| variant | the mirrors' cores | lag p99 | read p99 | µs a read under wrk |
| --- | --- | --- | --- | --- |
| as it was | 6.5 | 64 | 59 | 19 to 21 |
| **raw calls** | **6.4** | **52** | **51** | **18 to 19** |
| naps of 250 µs, and not 100 | 6.8 | 57 | 58 | 17 to 18 |
| raw calls, and such a nap after every batch that is not full | 6.3 | 58 | 56 | 18 |
| the same, with an epoll set for each core | 8.6 | 67 | 50 | 26 to 28 |

An epoll set for each core keeps a connection on one core, but it costs a third more, as [it did before](event-loops.md). Longer naps gained nothing sure, and they slow a lone reader.

*Raw calls* do not tell Go's scheduler that a thread is in the kernel. [Twice before](full-load.md) we could not show that they helped. But when every core is busy,
Go's monitor takes a call of over 20 µs for a wait, and wakes another thread. That monitor had 15% of a broadcast's CPU. With reads and writes side by side on
four cores, read p99 was 8.7 with raw calls, and 9.5 and 16.9 without. On two busy cores they used less CPU in three pairs of three, and lag was no better.
We kept them, since they are one word. **The evidence for them is weak.**

## The lost rounds
Two runs had each lost a whole round of deliveries and over 700,000 reads. One was against stubs, so it could hardly be the product. Nothing else was recorded.

We can now cause such a loss in two ways, and neither is the product's. Which of them struck those two runs cannot be known.

- **The load runs short of ports.** Linux gives a connection an even port if it can, and by default there are 14,116 of those. Waiters with two connections make 16,600 to each of five servers.
  Each further one seems to search them all. One process of the load stalled for about 2 s in three runs of three, and version 2's clients answered with over 90,000 new connections.
  Two of those runs lost 862,639 and 1,781,602 reads, and up to three rounds' worth of deliveries. With ports from 10,000 to 65,535, no process stalled for over 41 ms in six runs, and nothing was lost.
  **This is the likelier cause,** since it came unasked. Warming the reads up made it more frequent, as they then overlap the last connections.
- **The whole machine pauses.** That was our first guess. We stopped all the processes of a run against stubs for 7.4 s, and it lost two rounds and 825,586 reads. We never saw such a pause
  happen by itself. A host that took a quarter of the cores for some seconds did cost 681,500 reads, but no delivery.

Each process of the load now has a watch that only sleeps, and notes when it wakes late and how much time the host took. The report names each spoiled round,
and lays it to the machine, the load or the servers. It looks only at that round and the one before, so the tail of a long backlog is laid to the servers.

The first round of a window was often its worst, for old and new alike. Reads began only with the window, so we added `--read-warmup`. The ports were probably the greater part of it.

## The load as the shipped clients
Each waiter runs [the clients' own machine](following.md), which costs little. It also found two flaws in that machine, which are mended. One stall at the start
put thousands of clients into polling for good, with 946,000 requests for streams in 30 rounds. And 2% of clients ended their start with two second streams, and had every round 200 ms late.

**One run collapsed.** On a busy host, the load stalled for 2.1 s. It then made 249,000 connections, missed 150,000 deliveries, and had not recovered 48 s later.
Each process had files for three connections a waiter, and a client whose round is overdue opens four, so we gave them room for five. Then we stopped all 40,000 waiters for 2.2 s, three times.
Rounds were on time again after one, two and three rounds. The worst of those runs made 119,000 connections and missed 1,685 deliveries.
We did not prove that files caused the collapse. The load was short of ports too, which we did not know yet, and the five mirrors were at 92% of their connections.
