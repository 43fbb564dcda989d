# drand, measured for comparison

*This page describes drand v2.1.8, as it was measured for comparison with version 1 of Tallyglass, which ended at commit `698e004`.*

These are the figures behind [the table at the end](#side-by-side). All were measured on one virtual machine of 32 Xeon cores at
2.3 GHz, over loopback and without TLS. The scripts were scratch work, and are not in the repository.

**They do not show what drand does with a machine for each node.** All nodes shared the 32 cores, so lag and both
failures at 120 nodes include waiting for one. CPU a node a round is the figure to compare.

## Making rounds

This is drand v2.1.8's own `cmd/drand`, built with the tag `conn_insecure`, with its default store and the scheme
`bls-unchained-g1-rfc9380`. Each node was a process, and the threshold was ⌊2n/3⌋ + 1. Lag runs from a round's due
time until a node answered a request for it that had been sent 300 ms early.

| nodes | period | rounds | CPU a node a round | memory, median | lag: p50, p99 | kept the period |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 2 s | 32 | 118 ms | 39 MiB | 72, 86 ms | yes |
| 40 | 2 s | 32 | 326 ms | 49 MiB | 398, 461 ms | yes |
| 120 | 2 s | 17 due | all 32 cores | 106 MiB | not measured | no: it had round 1 when 17 was due |
| 120 | 8 s | 30 | 1,814 ms | 58 MiB | 6,502, 8,018 ms | barely: 36 of 3,600 answers were over a period late |

At 120 nodes, drand's distributed key generation timed out in its one attempt. Those runs therefore used shares
from a trusted dealer, written in drand's own files. No period between 2 and 8 s was tried.

## Serving reads

The server had 4 cores, and wrk asked it from 12 others, on 256 connections. Each figure is the median of three
runs of 8 s. drand was one node of a running network of four, and nginx answered from memory.

| server | body | reads a second | CPU a read | against nginx |
| --- | --- | --- | --- | --- |
| nginx 1.22 | 1,000 B | 510,000 | 7.8 µs | 1.0 |
| drand, the latest round | 205 B | 61,000 | 59.1 µs | 7.6 |
| drand, a round by number | 205 B | 54,100 | 67.6 µs | 8.7 |

[A Tallyglass mirror](reads.md#cpu-a-read) was compared with nginx in the same way, on another machine and with a
body of 1,486 bytes.

## Sizes

drand's proof is one signature of 48 bytes. With 2,043 rounds stored, a round took 76 bytes of its database's pages,
or 128 bytes of the file with its free pages.

## Side by side

[drand](https://drand.love) is the best-known public beacon. Every figure here was measured, and the better
one is in bold. **Tallyglass's figures were measured on version 1**, before agreement and storage were rebuilt;
[the results](../../docs/RESULTS.md) have those of later commits. Each network ran as 120 processes on one machine
of 32 cores, so lag includes waiting for a core. drand v2.1.8 ran on a Xeon, and
[Tallyglass](speed.md) on an EPYC, so trust only the large differences.

| | Tallyglass, version 1 | drand |
| --- | --- | --- |
| the shortest period that it held | **150 ms** | 8 s, barely |
| CPU, a member a round | **36 ms** | 1,814 ms |
| from the due time until a member serves the round, p99 | **99 to 128 ms** | 8,018 ms |
| CPU a read, as a multiple of nginx's on the same machine | **1.2** | 7.6 |
| memory, a member | 67 to 71 MiB, over an hour | **58 MiB** |
| a round's proof | 639 B | **48 B** |
| history on disk, a round | 7 KB, or 1.1 KB without encrypted shares | **76 B** |

By its own documents, drand is also ahead in what cannot be measured here. Its timelock encryption reaches any later round, it has had
outside audits, and it has run in production for years. Tallyglass has none of these, and its locks reach seven minutes. But one long-lived key fixes all
of drand's values, while each minute of Tallyglass's rounds comes from new secrets. And drand changes its members in a
ceremony, while Tallyglass needs only signed files.
