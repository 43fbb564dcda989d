# Sharing a mirror fairly

## One address held every connection

**Problem.** A mirror holds 18,000 connections, and by default had no limit for one address, so that a proxy could
stand in front of it. One client that opened 18,000 long polls therefore shut everybody else out.

| option | a proxy, or the load generator on loopback | an attacker |
| --- | --- | --- |
| a fixed cap for each address | breaks, unless every operator lists the exceptions | needs only 18,000 / cap addresses, and an IPv6 /48 has 65,536 networks |
| close idle connections sooner | works | holds requests open instead |
| **when full, evict from the network that holds the most** | works, and may use every connection | keeps only what nobody else wants, or an equal share |

**Choice.** Evict. It needs no setting. Networks are compared from the widest down: /24 and then the address for
IPv4, and /32, /48 and /64 for IPv6. So many addresses in one network count as one holder against the rest of the
world. The newest connection of the largest holder is closed, and only if that holder keeps at least as many as the
newcomer has, so two equal holders never take turns.

Measured on a devnet, with 18,000 long polls held from one address, and 5,000 clients from another: before, none of the
5,000 was served. Now all are.

**A sibling.** The queues for old and large reads had the same flaw: one address could take all 1,024 places to wait
in. They now share their places by the same rule.

**What it does not do.** An attacker with 18,000 unrelated networks still fills a mirror. Behind a proxy the mirror sees
one address, so the limit has to be the proxy's, and `deploy/nginx.conf` now has one. A member's request rate is still
shared by all comers, which is why its mirrors have a listener of their own.

## A crowd was refused one transcript

**Problem.** Every request for a transcript went through the queue that guards rendering, even if the transcript was
cached. Each reader also counted its own 60 KB against the 64 MB that large answers may hold, though all had the
same bytes. A crowd overflowed both.

A longer queue would have hidden that until the crowd grew. Sending cached transcripts outside the budget would have
let readers that stall pin as many different ones as they liked.

**Choice.** All readers of a document share one copy, which counts once. If it is not there, one of them queues to
render it and the rest wait for that one. When the budget is spent, the copy whose readers have been stalled longest
is still dropped, and a stalled reader still holds only 8 KB of its own. Seals and shares are served the same way.

Measured with `tallylab crowd`: 40,002 connected clients ask in the same instant for one transcript of a chain of 120
members, 60,288 bytes. A process may open 20,000 files here, so they are spread over three mirrors with two cores each.
The machine was busy with other work.

| | refused | the last answer, on the slowest mirror | a mirror's peak memory |
| --- | --- | --- | --- |
| before, one run | 19,711 (49%) | 0.85 s | 247 MB |
| after, two runs | 0 and 0 | 1.06 and 1.05 s | 277 MB |

## The costs behind a mirror's size

[The sizes in the guide](../docs/OPERATING.md#a-mirrors-cores-and-memory) follow from these costs, measured over loopback, on busy EPYC cores of a virtual machine, with `experiments/copies/run.sh` and `tallylab load`.

| a mirror's work | plain | over TLS |
| --- | --- | --- |
| CPU for a read of a recent round, as one of a crowd's | 14 to 19 µs | 17 to 19 µs |
| CPU to send a round to one stream | 13 to 19 µs | 15 to 23 µs |
| CPU to open a stream, with a P-256 certificate | 0.1 ms | 0.4 ms |
| memory for a stream, and 4 KB more in the kernel | 3 KB | 8.5 KB |

## The rule that meets each stranger
A *network* is an IPv4 /24 or an IPv6 /32.

| a stranger who | meets this rule |
| --- | --- |
| sends TLS hellos | Networks, and addresses within them, take turns before anything is read or signed. An address's newest hello goes first, and one that has waited 2 to 3 s is dropped. At a full mirror, one that waits behind 64 networks is the first to lose its place. Only in a mirror's first 10 s do such hellos go before reads, which then wait 100 ms each. |
| sends requests ahead of their answers, or replays the past in a stream | A connection gets one answer at each turn. Reads pause for a new round, for 150 ms at most. |
| sends TLS key updates, or tiny records | A connection is closed if it sends over four records for each request, beyond the first twelve. |
| sends many headers, or long ones | A request may have 32 KiB, with 128 headers and commas. At most 4 KiB of it are kept while it waits: a longer one loses the headers that no server reads, such as cookies. For TLS records, each 4 KiB counts as a request. |
| holds thousands of streams | Within each [rank](../docs/ARCHITECTURE.md#glossary), each network's first 64 connections get a round before any network's next 64. |
| downloads ranges or large documents, however slowly | Networks, and addresses within them, take turns to have each piece rendered. A document that several want is rendered at the first turn of any of them. |
| asks for large documents on thousands of connections | Once other requests have waited for half a second, those are refused at once, beyond a network's first 64 connections. After a second they are refused to all. Rounds, streams and the newest seals and handovers are still served. |
| takes every place | A newcomer replaces one of the stranger's connections, as described below. |
| sends what is not read, or does not read | The kernel keeps up to 24 KiB for each connection, and 160 MiB more for all together. For 38,000 connections that is 1,051 MiB (calculated). |

A full mirror makes room at the cost of the network that holds the most places. While that network holds over a quarter of them, the others keep their streams of every rank.
Otherwise streams of rank 2 or later go first. If no network holds over 64 places, or more than the newcomer's own, the newcomer replaces a connection that has been idle, or held rank 1, for 3 s.
So an office's clients keep their only streams. A newcomer whose network holds 64 takes that only from a network with at most four fewer. With under 16,384 places, read a 256th of them for 64. At most 512 more sockets are open than there are places.

## The sums behind the guide's sizes
[The guide](../docs/OPERATING.md#sizing) gives the sizes for 120 members. These are its reasons.

| for a member | provide | why |
| --- | --- | --- |
| CPU | 2 cores | Checking a block must not delay a share. |
| memory | 1 GiB | It usually needs a tenth of that. The rest is for [attacks](../docs/SECURITY.md#the-sum). |
| network | 100 Mbit/s each way | Each block is a short burst. |
| disk | 700 GB for five years, on an SSD that honours fsync and that you can enlarge | It stores 0.3 GB a day, and 0.56 to 0.63 TB in five years (calculated). |
| a second disk, if you can | a few hundred megabytes, for the keys folder | That folder holds a spare copy of the coming rounds. |
| open files | 8,192, which the systemd unit sets | A member needs fewer than 3,000, even under attack. |

Nearly all of the disk holds encrypted shares. A member keeps them all, but a mirror may drop old ones. With `keep-shares = "90d"` it needs 22 GB for shares,
and about 20 GB a year for the rest. That allows 2.2 GB a year for registered draws, which can take up to 15 GB (all calculated).

**A mirror.** Handshakes and later ranks leave a quarter of the cores to reads, and at least one if there are two. It needs 2 GiB since strangers can fill its connections' buffers.
With lists of eight, of which two may be down, a mirror needs four connections for every three clients that list it. So **at most 28,500 clients should list any one mirror.**
A longer list is safer, and needs more mirrors. These sizes are calculated:

| each of 40,000 clients lists | mirrors | a client outlasts |
| --- | --- | --- |
| 8 mirrors | 24 of 2 cores | any 7 of its 8 holding rounds back |
| 40 mirrors of different operators | 120 of 2 cores, one for each operator | any 39 operators |

When a mirror fails, its reads move to the others, but its streams do not. In health, each of those 24 uses about half a core.

**Leases.**

- Give a mirror one core, and another for each 100,000 leases, or each 300,000 with AF_XDP. So a million clients with lists of eight need 24 mirrors of 5 cores. The limit is 100,000 leases for each core, and `max-leases` changes it.
- **The link.** Each 100,000 leases take 65 Mbit/s on average. A sending core fills 140 Mbit/s, or 400 with AF_XDP, and a slower link makes the later ranks late (all calculated).
- **The start.** Each client begins with streams. A million cost 3,000 core-seconds of handshakes (calculated), so they must arrive over some minutes.

**A member's link.** Blocks and history take at most three quarters of `uplink-mbit`, or 800 GB a day at the default of 100.
