# Whom a mirror admits

One stranger at one address could keep every newcomer out of a mirror by replaying a TLS hello, and could pin 1.7 GiB of its kernel's memory.
A mirror now has networks take turns before it signs anything, gives idle places to newcomers, and bounds what the kernel holds in both directions.
The price is that a full mirror closes a TLS connection with no explanation, that a handshake is lost after 2 to 3 s of waiting, and that a mirror of two cores signs on only one.

`lab/floods.sh` plays each attack against a real mirror with default settings. A *network* below is an IPv4 /24 or an IPv6 /32.

## Handshakes
Handshakes were served in order of arrival, however old. With 12,000 hellos ahead of it, a newcomer's was signed just as its deadline passed.
Now each network has a line, the lines take turns, the newest of a line goes first, and a hello is dropped after 2 to 3 s.

- **Queueing on the first bytes** was the first sketch. A hello that is sent in two pieces passes such a queue with the first. The queue is therefore entered in
  `GetConfigForClient`, when the hello is whole.
- **That alone is not enough either.** A client that offers no key is asked for a second hello, and package tls signs after that one without calling
  `GetConfigForClient` again. In TLS 1.2 the key exchange also comes after a second message. So every read waits for a turn until `VerifyConnection` is called.
  The last message of TLS 1.3 comes after that, so no signature is wasted by dropping it. In TLS 1.2 one can be.
- **Letting begun handshakes go first,** as before, would let a stranger begin thousands cheaply and continue them all at once. That second queue is gone.

With that queue alone, the slowest newcomer still took up to 367 ms. We guessed at two causes. Hellos that came together were dropped together, and came back in one
wave, which filled the kernel's queue of new connections. And with every core signing, Go looks at the network only every 10 ms. So we tried dropping each hello at a random
time between 2 and 3 s, and leaving one core free. These are milliseconds, for two runs with RSA, two with P-256 and, in two rows, a fifth with RSA. The set-up is described [below](#measurements).

| variant | the slowest of 50 newcomers | waiters' lag, p99 |
| --- | --- | --- |
| the queue alone | 351, 225, 254, 367 | 72, 228, 117, 251 |
| a free core | 501, 363, 243, 371 | 80, 71, 139, 73 |
| random drops | 400, 164, 334, 306, 132 | 72, 84, 111, 72, 67 |
| both, which we kept | 99, 274, 154, 232, 193 | 79, 290, 69, 79, 186 |

Both together help newcomers, but the lag is too noisy to choose by. A third guess was the garbage collector. With `GOGC=2000`, two runs were within the same spread.

A full mirror used to complete a handshake in order to say 503, so a refusal cost as much as an admission. It now closes the connection. Without TLS it still says why.

## Idle places
A newcomer could replace only an idle connection from its own address. After a few late rounds every mirror was full of other clients' idle connections, and refused it.
It may now take anybody's that has been idle for 3 s, or has never asked for anything in that time. There is one exception: its network may not hold more than the loser's
by over a 64th of all places. Without that, one stranger could close every client's spare connection again and again, and the clients would supply the flood of handshakes themselves.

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

## Measurements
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
- A newcomer cannot take the place of a second stream. A mirror does not know a newcomer's role before its handshake, so seconds might replace each other without end.
- Connections that wait in the kernel before the mirror begins to serve have the kernel's default buffers.
