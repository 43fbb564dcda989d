# Why reads got slower, and letting requests gather

Read p99 under the brief's load was 102 to 184 ms at `023d439`, 274 to 328 at `a16f3d4`, and seconds with 24 mirrors. There were three causes, and none was a change to how a request is answered.
Unless it says otherwise, each figure is one run on a busy virtual machine with EPYC cores, over loopback. Repeats differed by up to a third.

## A block's vote got dearer
We first read the changes to the HTTP code between the two commits, and found only a few comparisons more. So we sampled all of 32 quiet cores at `a16f3d4`, with 120 members, five mirrors and long polls.
Read p99 was 55 to 143 ms in 19 rounds, and **639 in the one round with a block's vote,** which made it 303 for the window. In that round the members took 19 to 23 cores for 0.8 s.
The kernel shares cores by thread, so the mirrors were left 2 of the 6 that they need. The same run at `023d439` was spoilt by the machine's host.

With 48 members and no load, the vote took 2.4 core-seconds at the older commit and 3.6 at the newer. Members sent each other 43% more bytes.
The largest new item in the profile is the exchange of intents, in which all tell all, and save it, before their first ballot.

That exchange lets a member survive an old disk, so it stays. It costs readers nothing where members and mirrors have machines of their own. On one machine, a benchmark must give them shares of their own, or report that round apart.

## Later streams took the cores from reads
[Sending by rank](sending-by-rank.md) has that.

## A mirror was woken for every read
The same load cost five mirrors 6.6 cores, and 24 mirrors 13.5. At 8,300 reads a second, a nap of 0.1 ms gathers less than one request. So the loop went to sleep after nearly each, and a wake-up on a virtual core costs about 40 µs.

These are for one mirror on two cores, with `tallylab load` reading recent rounds over TLS.

| how the loop waits | CPU a read at 8,300 a second | read p50 | CPU at 42,000 a second |
| --- | --- | --- | --- |
| as before | 60 to 62 µs | 0.5 ms | 21 µs |
| always 1 ms: by `nanosleep`; the same without telling Go; by `time.Sleep` | 27; 33; 39 | 1.1 to 1.4 | |
| always 2 ms: without telling Go; by `time.Sleep` | 22; 28 | 1.6 to 1.7 | |
| a quarter of the clients' own gap, by `nanosleep` | 26 | 1.9 | |
| half of that gap | 26 | 2.6 | |
| **a quarter, without telling Go** | **19** | **1.8** | **17** |

**A fixed nap would hold a client that asks without a pause to 250 or 500 answers a second.** So the loop notes how long each connection has been quiet, and naps for a quarter of the mean, and 4 ms at most.
With wrk on 1, 16 and 256 connections, the mirror gave 10,700, 82,000 and 164,000 answers a second before, and 8,900, 75,000 and 159,000 after. One connection causes no nap, so differences of that size are noise.

**Go's monitor thread was 15% of the process** while the nap was an ordinary call. It takes a sleeper's processor away, and then looks again every 20 µs. So the nap now keeps its processor, unless Go has only one.
The price is that one of a broadcast's workers can start up to 4 ms late. A second worker now joins the loop only after eight full batches in a row, since after a nap one is usual. We did not measure that by itself.

## The roofline
A loop that only reads a request and writes a fixed answer takes 11 to 14 µs here, without TLS. One core of a mirror answered 62,500 plain reads a second at 14.2 µs each, with a p99 of 9 ms. That would be 70,000 on a full core,
but on a full machine 16 mirrors took 13.1 cores for 800,000, which is 61,000 a core, and the load could give no more. 1,300,000 on 16 cores would need the floor itself.
Over TLS the two calls to the kernel are 40% of a read, the cipher 8%, and parsing 3%.

An old round that is not in the cache costs over ten times as much, most of it in opening the store's files. With the load's usual mix, a history of 20,000 rounds and a cold cache, misses were a third of the time.
The cache now has 32,749 slots and not 8,192, and that mix took 16.7 µs on two cores. The number is a prime, since daily draws are 43,200 rounds apart, and would have met in one slot of 64.

## The whole load
These are single runs of `tallylab bench` on 32 cores, with 120 members, 24 mirrors, 300,000 reads a second and 40,000 waiters.

| waiters | mirrors' cores | read p99 | lag p99 |
| --- | --- | --- | --- |
| long polls, before | 13.5 | 162 ms | 107 ms |
| long polls, now | 6.2 | 87 | 100 |
| shipped clients over TLS, before | 14.1 | seconds | 182 |
| shipped clients over TLS, now | 12.9 | **3,080** | **174** |

**The last row misses its targets of 8 cores, 100 ms and 70 ms.** The load took 12.1 cores itself, and the machine was full for 850 ms of each period. The mirrors' time in the kernel alone was 7.9 cores.
Two mirrors with the same load each, on cores that were mostly idle, took 20 µs for a read or a copy, with 55% in the two calls to the kernel and 1% in the collector. Even that would come to 9.3 cores (calculated).
So over loopback, where the sender also pays for the receiver, we see no way to that row but fewer packets.

## Seals and hearings
A seal that was already rendered still cost a goroutine and two writes, and a hearing with `heights` read up to eight seals from the disk each time. Both now leave in one write, as a round does, if they are under 8 KiB.
A hearing is kept until the store changes, but for a second at most, since a pin can be empty for a passing fault of the disk, and in a halt the store never changes. We did not measure this by itself.

With four members, whose blocks have ten epochs, 26,000 streams on five cores fetched their seals and renewed in about the same round. Its read p99 was 541 ms, where the others had 49 to 95.
Each mirror also grew by 50 MB for two seconds, which fits a new buffer for each reader of a document over 8 KiB. Those now come from a pool. A connection then took 9.7 KB just after that round, and not 12.1, but the round was no quicker.
