# Leases or streams

**Decision.** Leases stay in the product. They were to go if [parked streams](keeper.md) did as well wherever leases are used, and they do not.

## The problem
There are two ways to reach a million clients. [Leases](leases.md) send each round as a datagram, and only the Go client takes them. The keeper writes TLS records for streams, which any browser takes.
Removing leases would delete about 1,900 lines, a UDP port, and three open bugs (UC2b, CL3 and LS1).

## The figures
These come from the leases' [first runs](a-million-clients.md), [their last](results/side-by-side.md), [their faults](full-cores.md) and [the streams' runs](a-million-streams.md). Both had a million clients on one machine of 32 cores, and stand-ins for most of them.
**They did not take turns, and their loads differ,** so only large differences count.

| | leases | parked streams |
| --- | --- | --- |
| mirrors that each client hears | eight | one |
| the servers' cores | 13.4 to 13.6, in 24 mirrors | 8, in one |
| lag p99, in three runs with no visitors | 246, 252 and 260 ms | 356, 360 and 582 ms |
| CPU for a copy | 2.5 µs | 3.6 to 4.7 µs |
| memory for each client at each mirror | at most 90 bytes | 1.2 KB |
| one mirror's host dies | The slowest client is 140 ms later. | Under half were back after 209 s. |
| all mirrors' programs crash | All are on time after 12.3 s. | No stream breaks, and the last round comes 4 s late, or 7 s with 1% loss. |
| privileges | none, without AF_XDP | three capabilities, and a kernel program |

With a million real clients, streams had a p99 of 1,098 ms, and a copy cost 7.5 µs. Leases have had no such run.

## The options

| option | verdict |
| --- | --- |
| Move leases to `experiments` | A Go client listens to eight mirrors, so that none can hold a round back. As streams, a million of those would need 29 to 38 core-seconds a round, against 20, and 9.6 GB, against 0.7 (calculated). The Go client also cannot be parked: [its endless stream](endless-streams.md) was built and not kept. And `e9cccf82` documents leases, so their users would lose, and gain nothing. |
| Move the keeper there | It is the only way to a million browsers on one machine, and the only one that outlasts a crash unbroken. It is off by default, and costs others nothing. |
| **Keep both** | Chosen. |

The difference that decides is a host's death. A lease needs no handshake, while each new stream costs the server 960 µs of CPU. No tuning of the sweep changes that.

## When to ask again
Ask when the keeper has run on a real network card, and a million return within 90 s. Then time both alternately, with eight feeds for each client.
