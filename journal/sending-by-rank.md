# Sending by rank

Each client holds a stream from eight mirrors, so 40,000 clients need 320,000 writes a round. That is about 7 core-seconds with the receivers' side, of which only an eighth is urgent.
With compact events but all ranks sent at once, eight mirrors on four cores kept those full for 150 ms. Lag p99 was 129 ms, and in half of the deliveries a later rank came before rank 0.

Figures are from `experiments/copies/run.sh`, with 15,000 streams over loopback, which charges the receiver's kernel work to the sender. Unless it says otherwise, they are single runs on a busy virtual machine.

## When each rank is written
The pauses have [since changed](first-copies-first.md).

| option | verdict |
| --- | --- |
| all at once, in order | Built first. It is best for a lone mirror with no reads, but later ranks take the cores from the rush of reads, and from other mirrors on the machine. |
| 100 ms a rank | A bad mirror may cost its clients only 150 ms, and clients count a round overdue after 500. The last rank would come after 700. |
| each rank spread over its own time | Not built. It needs a wake-up for each batch, and evens out bursts of only 30 ms. |
| later ranks on threads of low priority | Not built. A thread that is held back keeps one of Go's processors, and its locks. |
| **55 ms a rank, and all after the seventh with it** | Rank 1 is done within about 110 ms, and the last within 450 (calculated). |

Requests still wait for rank 0, since [sharing the cores](sharing-the-cores.md) made rounds 25 to 40 ms later. But they now wait for 50 ms at most, so a relay with 12,500 streams on one core goes on answering.

A round that comes 240 ms late finds a stream of rank 7 just about to repeat. Holding it back for 385 ms more would come close to its client's limit on silence. So no rank is held beyond the end of its wait.
Our first version took the earliest such end among all ranks. That is rank 1's, so it would have cut the pauses short at 305 ms in every round.

Writers took 64 connections at a time, so one that stalled made 63 others late ([UP1](bugs/UP1-second-stream-late.md)). They now take one, and another writer joins if none has moved for 20 ms.

## What a copy costs
Each server had one core of a quiet machine of 32, and all ran at once. These are three runs, in µs. The mirror of before ran in three others, in which Nchan took 13.5, 17.7 and 17.3.

| server | plain | over TLS |
| --- | --- | --- |
| a bare loop of `sendto`, which is the roofline | 10.1, 12.0, 11.5 | |
| Nchan, as Debian builds it | 14.2, 19.2, 16.9 | |
| the mirror before, with compact events | 13.4, 14.5, 14.6 | 16.4, 19.3, 18.9 |
| **the mirror** | **13.0, 17.1, 13.4** | **15.2, 16.4, 15.0** |
| the same with eight ranks | 14.5, 18.7, 16.5 | |

So a copy costs 0.80 to 0.91 of Nchan's, or 0.98 to 1.02 with eight ranks, and the bare loop 0.63 to 0.71. Without TLS, the gain over the mirror of before is within the noise.
One core writes to 12,500 TLS streams in about 0.2 s (calculated).

| change | gain by itself |
| --- | --- |
| One timer for all who wait alike, and one pass over the waiters instead of two | None that we could tell from the noise. We had guessed that timers and locks were most of our own part. |
| Prefetching the next waiter's memory, with one pointer fewer to follow | Time outside the kernel fell from 21 to 12% of a copy, and over TLS from 33 to 24%. That is a tenth of the whole. |

The profile showed why. Two seconds after its last use, each of a stream's half-dozen objects is a miss in every cache, at about 0.5 µs on a virtual core, and each pointer waits for the one before.
What is left over TLS is mostly the cipher's state, which `crypto/tls` does not let us reach. We did not try io_uring: entering the kernel is under 3% of the profile.

## Handshakes and memory
Resumption, ticket keys that outlast a restart and the refusal of post-quantum exchanges were there already. Opening a stream costs 0.31 to 0.45 ms with a P-256 certificate, and 1.45 with RSA-2048.

| change | gain by itself |
| --- | --- |
| The certificate's files are read ten times a second at most, and not for each handshake | 9% of a handshake, all of it under one lock |
| A callback no longer keeps the client's hello alive | 2 KB a stream, if the client offers a post-quantum key |
| Collecting garbage twice or four times as often | 11.9 KB a stream fell to 10.1 and 9.0. Not kept, since a crowd's handshakes would pay for it. |
| **Memory is given back once a rush is over** | 11.9 KB fell to 8.2 to 8.7, or 9.2 to 9.5 beside reads. The peak stays as it was. |

A client that offers a post-quantum key, as browsers do, still costs 2 to 3 KB more, since `crypto/tls` keeps the two buffers through which its hello passed.

The default is now 38,000 places, which is the most that fits the 2 GiB of P65 under a flood. We first chose 60,000, which takes 3.1 GiB (both calculated). No process here may open over 20,000 files, so no run had that many.

## A halt
A mirror whose upstreams are silent cannot tell a halt from being cut off, and used to end its streams, so that their readers would go elsewhere. Clients now have a stream from everywhere already.
In a halt of 24 s, 4,000 streams thus dialled again 22,364 times. Compact streams now end only if the mirror knows that it is behind, and a halt of 16 s caused 49 dials.
The price is behind a balancer, where a mirror that is cut off keeps its streams until the client asks anew.

## Floods
`lab/scripts/floods.sh` had 5,000 long polls on two cores. Their lag p99 was 70 ms before and 54 after with no flood, 59 and 77 under pipelined requests, and 73 and 74 under hellos. We did not measure later ranks under a flood.

## The order of streams, in full

[The specification](../docs/SPEC.md#streams) gives what a client may rely on. This is the whole of what a server does.

- `role` is `first`, which is the default, `second` or `further`. A server writes a new round to all first streams and long polls at once. It writes to second streams from 120 to 200 ms after
  it has finished with those, and then to further streams as fast as it can.
  With a period under 2 s, those times are 6% and 10% of the period. Rounds that are stored already are sent at once in any role.
- A full server [makes room](../docs/SECURITY.md#what-a-stranger-can-cost-a-mirror) by closing the newest further stream of the network that has the most, or else a second stream that has lasted for 3 s.
  A client that still has a stream should be in no hurry to replace either.
- A server writes a new round in order of rank. It begins rank 0 at once. Counted from the end of that, each of ranks 1 to 7 begins another 55 ms later, or a 36th of the period if that is less. The rest follow rank 7 with no pause.
  These pauses end when a stream's repeat would be due. On full cores, ranks from 2 on give way to reads until they are 300 ms late. Reads wait for a rank that is 450 ms late, as they do for rank 0. A full server treats rank 1 as a second stream and higher ranks as further ones, and closes the last rank first.
- If a mirror's upstreams fall silent, its compact streams go on, and it takes new ones that say where they start.
  It still ends and refuses them while it knows that it is behind.
- A stream without `count` ends only with its connection. A server that is catching up sends no heartbeat, and refuses a new stream wherever that would start.
- An overloaded server answers 503 for large documents, such as transcripts.
- The head comes with the headers, and again as soon as the committee changes.
- With `seals=true`, a copy comes after its block's seal, and after the next seal if the server has that. The seal after those two comes in the middle of each period, with as few pieces at a time as get it through in one block. So streams that have caught up all get the same events.
