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
