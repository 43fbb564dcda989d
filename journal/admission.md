# Whom a mirror admits

One stranger at one address could keep every newcomer out of a mirror by replaying a TLS hello, and could pin 1.7 GiB of its kernel's memory.
A mirror now has networks take turns before it signs anything, gives idle places to newcomers, and bounds what the kernel holds in both directions.
The price is that a full mirror closes a TLS connection with no explanation, and that a handshake which has waited 3 s is lost.

`lab/floods.sh` plays each attack against a real mirror with default settings. A *network* below is an IPv4 /24 or an IPv6 /32.

## Handshakes
Handshakes were served in order of arrival, however old. With 12,000 hellos ahead of it, a newcomer's was signed just as its deadline passed.
Now each network has a line, the lines take turns, the newest of a line goes first, and a hello that has waited 3 s is dropped.

- **Queueing on the first bytes** was the first sketch. A hello that is sent in two pieces passes such a queue with the first. The queue is therefore entered in
  `GetConfigForClient`, when the hello is whole.
- **That alone is not enough either.** A client that offers no key is asked for a second hello, and package tls signs after that one without calling
  `GetConfigForClient` again. In TLS 1.2 the key exchange also comes after a second message. So every read waits for a turn until `VerifyConnection` is called.
  The last message of TLS 1.3 comes after that, so no signature is wasted by dropping it. In TLS 1.2 one can be.
- **Letting begun handshakes go first,** as before, would let a stranger begin thousands cheaply and continue them all at once. That second queue is gone.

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
