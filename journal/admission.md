# Whom a mirror admits

One stranger at one address could keep every newcomer out of a mirror by replaying a TLS hello, and could pin 1.7 GiB of its kernel's memory.
A mirror now has networks take turns before it signs anything, gives idle places to newcomers, and bounds what the kernel holds in both directions.
The price is that a full mirror closes a TLS connection with no explanation, that a handshake is lost after 2 to 3 s of waiting, and that a mirror of two cores signs on only one.

`lab/scripts/floods.sh` plays each attack against a real mirror with default settings. A *network* below is an IPv4 /24 or an IPv6 /32.

## Handshakes
Handshakes were served in order of arrival, however old. With 12,000 hellos ahead of it, a newcomer's was signed just as its deadline passed.
Now networks take turns, and so do the addresses within each. The newest hello from an address goes first, and a hello is dropped after 2 to 3 s.
At first a whole network had one line, and a flooder's neighbour was then seldom the newest in it.

- **Queueing on the first bytes** was the first sketch. A hello that is sent in two pieces passes such a queue with the first. So we entered the queue in
  `GetConfigForClient`, when the hello is whole. That had a cost of its own, which is [described below](#the-garbage-collector-after-all).
- **That alone is not enough either.** A client that offers no key is asked for a second hello, and package tls signs after that one without calling
  `GetConfigForClient` again. In TLS 1.2 the key exchange also comes after a second message. So every read waits for a turn until `VerifyConnection` is called.
  The last message of TLS 1.3 comes after that, so no signature is wasted by dropping it. In TLS 1.2 one can be.
- **Letting begun handshakes go first,** as before, would let a stranger begin thousands cheaply and continue them all at once. That second queue is gone.

With that queue alone, the slowest newcomer still took up to 367 ms. We guessed at two causes. Hellos that came together were dropped together, and came back in one
wave, which filled the kernel's queue of new connections. And with every core signing, Go looks at the network only every 10 ms. So we tried dropping each hello at a random
time between 2 and 3 s, and leaving one core free. These are milliseconds, for two runs with RSA, two with P-256 and, in two rows, a fifth with RSA. The set-up is described [below](#measurements-of-the-first-version).

| variant | the slowest of 50 newcomers | waiters' lag, p99 |
| --- | --- | --- |
| the queue alone | 351, 225, 254, 367 | 72, 228, 117, 251 |
| a free core | 501, 363, 243, 371 | 80, 71, 139, 73 |
| random drops | 400, 164, 334, 306, 132 | 72, 84, 111, 72, 67 |
| both, which we kept | 99, 274, 154, 232, 193 | 79, 290, 69, 79, 186 |

Both together help newcomers, but the lag is too noisy to choose by. A third guess was the garbage collector. With `GOGC=2000`, two runs were within the same spread.

### The garbage collector, after all
Dismissing the collector was a wrong guess. Its own trace showed a collection of 200 to 450 ms in every period, since each of 12,000 waiting hellos had been read and parsed, and held about 7 KB.
So a handshake now waits for its first turn before anything is read, and for another whenever its client has kept it waiting. A hello in two pieces thus still gains nothing.
In one run each on the same busy machine, collections then took 100 to 300 ms, the live heap fell from 117 to 76 MB, and the slowest newcomer from 574 to 172 ms. Accepting and dropping connections also wait for the end of a broadcast now.
A waiting hello still has a goroutine. Doing without it would need a second way of waiting, and was not tried.

### Records that carry nothing
A stranger put 15 TLS key updates before each byte of a request, which then cost 4 ms. With 1,000 connections, rounds were seconds late. A client may now send four records for each request, and save up twelve.
With 24 saved, the stranger could still keep a newcomer waiting for 400 ms. The connection is read 512 bytes at a time, because package tls works through all that it has read before anything can stop it.

### Refusals
A full mirror used to complete a handshake in order to say 503, so a refusal cost as much as an admission. It now closes the connection. Without TLS it still says why.

## Idle places
A newcomer could replace only an idle connection from its own address. After a few late rounds every mirror was full of other clients' idle connections, and refused it.
It may now take anybody's that has been idle for 3 s, or has never asked for anything in that time. A handshake that is under way is not idle, or a crowd could waste each other's.

There is one exception: the newcomer's network may not hold more than the loser's by over four. Without that, one stranger could close every client's spare connection again and again, and the clients would supply
the flood of handshakes themselves. The margin was at first a 64th of all places, which bounds one stranger but not 39: together they closed two thirds of the honest spares of a mirror that had been two thirds full.

**A second stream counts as idle too,** once its request is 3 s old. Otherwise a full mirror refuses a client that has no stream, for the sake of one that has two. A mirror cannot know which kind a newcomer is before the handshake,
so seconds can replace each other. We considered keeping the last places free of seconds, but a client that is refused dials again just as one that is replaced does. Only the client knows that it is in no hurry, so the remedy is there:
while one stream works, it replaces the other slowly. With three times the clients that two mirrors were sized for, [nearly every place then carried a different client](results/storms.md#three-times-too-much).

## Open files
A connection that had lost its place kept its file until its handler returned, which in a queue could take seconds. A stranger who had thousands replaced at once used up the process's files, the store could not open its own, and the mirror stopped.
The accept loop now counts sockets, and waits while 512 more than the limit are open. A closed connection also leaves any queue at once.

## Stopping
A mirror that stops closes 256 connections every 100 ms, or more if that would take over 4 s, and follows its upstreams until the last has gone. The 4 s fit within the 5 s that a devnet waits, and the 10 s of a container.
Ending each stream after its next round would be gentler, but would bring the whole crowd to the other mirrors at the same moment.

In one rolling restart of three small mirrors under 1,500 clients, no round was missed and no read failed. The slowest client had a round after 244 ms, and in health after about 28. **Killing the mirrors outright was no worse,** at 195 ms.
The second stream hides either, so stopping gradually can matter only where the others' handshakes would queue, and that was not compared.

## A member's rate
A member's public port has one rate for everybody, so a stranger who replayed the past had every other request refused, those of other operators' mirrors too. Sharing the rate by network would leave each of 120 mirrors too little to fetch the past.
Instead, what a mirror needs to keep up is never refused. It is held back as long as a refusal would be, which bounds its cost, and does no harm because a mirror asks two seconds ahead.
A member also took only 250 connections a second from the kernel's queue, which a small flood kept full. It now takes 4,000.

## The kernel's memory
**Received bytes.** Nothing reads a connection while its request is held, and the kernel took 125 KiB for each. A request is at most 4 KiB, so the receive buffer is now fixed at 12 KiB.

**Unsent bytes.** We had thought this side bounded, by `TCP_NOTSENT_LOWAT` of 64 KiB. It is, for one socket: 14,000 that asked and never read pinned 1,069 MiB (`-attack deaf`).
Two settings were rejected by reasoning, and not measured. A lower mark does not count bytes that were sent and never acknowledged. A fixed send buffer small enough
for 18,000 sockets would hold a download over a link of 100 ms to about 1 Mbit/s. So the sum is bounded instead. A writer looks at its socket's queue once in 8 KiB. Whenever 32 MiB have been written to clients that were behind,
the mirror adds their queues up, and closes connections from the networks that hold the most until 128 MiB are left. Readers that keep up cause no such count.

A closed socket keeps its unsent bytes for minutes, outside any count. So a connection now keeps its place until its last answer has been taken, and is reset if that takes too long.

## The certificate
The files were read once a minute, so an expired certificate was served for up to a minute after its renewal. They are now read for each admitted handshake, and parsed only if
their bytes differ. That needs no timer, and does not depend on modification times or on how the files were replaced.

## Measurements of the first version
[The results](results/storms.md#one-stranger-against-one-mirror) have those of the present one. The tool then counted its own first round and its own collections as lag, which it no longer does.

Old is commit f4ae444. New has all of the above, and also the limit on pipelined requests, which was made at the same time. The two took turns, three times each, for 10 s a run.
The mirror had two cores of a virtual machine, and the stranger and the readers had the other six, over loopback. Each kind of certificate, and the runs without TLS, had
a different machine, so compare only within a row. Times are in milliseconds.

`-attack hellos -conns 12000 -waiters 5000`:

| certificate | measure | old | new |
| --- | --- | --- | --- |
| RSA-2048 | a newcomer's first answer, p50 | 9,310, 9,262, never | 5, 8, 6 |
| | the slowest of 50 | never, never, never | 94, 157, 245 |
| | waiters' lag, p99 | 75, 63, 68 | 85, 139, 112 |
| | the same with no attack | 59, 83, 103 | 83, 56, 71 |
| P-256 | a newcomer's first answer, p50 | 1,903, 1,642, 1,962 | 3, 2, 2 |
| | the slowest of 50 | 2,014, 1,848, 2,080 | 272, 185, 99 |
| | waiters' lag, p99 | 88, 172, 46 | 95, 59, 66 |
| | the same with no attack | 41, 39, 74 | 55, 43, 46 |

The target for newcomers was 250 ms, and the slowest missed it in one run of six. **The target for the lag was 1.5 times that with no attack, and three runs of six missed it:**
the ratios are 1.0, 2.5 and 1.6 with RSA, and 1.7, 1.4 and 1.4 with P-256. With RSA the lag under attack is worse than it was. The likely cause is that a stranger whose hellos are dropped sooner
reconnects four times as often, and nothing limits the work of accepting a connection and reading its hello.

14,000 connections without TLS, in MiB. The kernel's share is read once, at the end of a run, and the process's is its peak.

| attack | old: kernel | process | new: kernel | process |
| --- | --- | --- | --- | --- |
| `unread` | 1,738, 1,746, 1,740 | 65 | 164, 164, 164 | 67 |
| `deaf -path /v1/rounds/1` | 1,129, 1,157, 1,157 | 273 | 170, 174, 172 | 217 |

In single runs of the new bounds, `unread` over TLS took 164 and 320 MiB, and `deaf` over TLS took 164 and 452. The worst sum was 641 MiB, for `deaf` asking for 100 rounds at a time
without TLS. The guide asks for 1 GiB, or 2 with TLS. By calculation, the kernel's buffers can reach about 580 MiB: 24 KiB on each of 18,000 connections, and 160 MiB that are shared.
Together with that process's 450 MiB, this would just fill 1 GiB. No attack that combines them has been run.

Under `unread` the waiters' lag at p99 was 100, 86 and 156 ms, where it had been 89, 24 and 59. An earlier pair gave 242 and 231. We did not find out why.

## What is left
- Floods from many networks were not measured. Each network gets one turn, so enough of them can still make a newcomer wait until it is dropped.
- How much slower a crowd connects to a mirror of two or three cores, now that one stays free, was not measured. From four cores on nothing has changed.
- A network that holds the most, and only first streams, cannot take others' seconds. A mirror cannot tell it from a hog.
- A member has 256 places on its public port. Strangers in 39 networks can leave each network six, which is too few for several mirrors of one operator.
- Connections that wait in the kernel before the mirror begins to serve have the kernel's default buffers.
