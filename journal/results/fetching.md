# Fetching the past

These figures are of commit `0d57fd3`, against version 2 (`bcfa001`). [The journal](../one-fetcher.md) explains the design.
The targets were to use 70% of any link from 1 Mbit/s to 1 Gbit/s with round trips of up to 300 ms, unless the cores are busy;
to fetch under 1.2 times what is lacking; and to be no slower than before. **Mirrors meet them. Members miss the first by up to three points.**

## Over real TCP
`lab/scripts/fetching.sh` put the fetcher and its sources in two network namespaces, joined by `lab/load/longlink`, which delays packets and drops
what does not fit in 300 ms of queue. TCP used BBR. The chain had 40 members and 3.3 KB a round, and each version ran on a chain of its own making.
The two versions ran alternately, three times each, and the tables give the range. The machines were virtual, with 8 cores, except that members
at 1 and 2 Mbit/s ran on a shared machine of 32. Several slow runs shared a machine at once.

*Used* is the bytes of records that were stored, as a part of what the link could carry, from the start of the process. *Came* is all bytes that arrived,
divided by those stored. It includes the packets' headers, and what was still in flight at the end.

### A mirror, from one server
| link | round trip | run | used | came | version 2 used | version 2 came |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Mbit/s | 20 ms | 60 s | 85 to 86% | 1.17 to 1.18 | 69 to 74% | 1.34 to 1.45 |
| 1 Mbit/s | 300 ms | 60 s | 88 to 90% | 1.10 to 1.14 | 69 to 70% | 1.30 to 1.33 |
| 10 Mbit/s | 20 ms | 60 s | 89 to 90% | 1.12 | 76 to 78% | 1.27 to 1.31 |
| 10 Mbit/s | 300 ms | 60 s | 84 to 88% | 1.12 to 1.16 | 36 to 40% | 1.15 to 1.18 |
| 100 Mbit/s | 20 ms | 40 s | 89 to 91% | 1.08 to 1.10 | 74 to 81% | 1.14 to 1.26 |
| 100 Mbit/s | 300 ms | 40 s | 77 to 82% | 1.05 to 1.12 | 4% | 1.17 to 1.22 |
| 1 Gbit/s | 20 ms | 1.7 GB | 88 to 95% | 1.01 | 6 to 7% | 1.36 to 1.37 |
| 1 Gbit/s | 300 ms | 1.7 GB | 71 to 72% | 1.01 | under 1% | 1.35 to 1.36 |

At 1 Gbit/s the packets held 9,000 bytes, and the mirror lacked only shares and commitments. One that lacks rounds too is held back by checking them, for which it
uses half of its cores. The last row includes the time in which the window grows: after the first 10 s it used 86 to 98%.
The mirror's memory reached 60 MiB at 10 Mbit/s, 142 MiB at 100, and 209 MiB at 1,000. Version 2 stayed near 70 MiB or below.

`restore` of 600,000 rounds (2 GB) over an unlimited link took 29.9 to 30.8 s. Version 2 took 42.9 to 52.8 s.

### A member, from its peers
A member lets history take at most 75% of its link, with all overhead, so that shares never wait. That leaves little room above the target.
It had 9 peers at 1 and 2 Mbit/s, 12 at 10, and 24 at 100. What they send to a member that lacks nothing is left out of *came*.

| link | round trip | run | used | came | version 2 used | version 2 came |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Mbit/s | 20 ms | 90 s | **69** to 71% | 1.13 to 1.15 | 7 to 9% | 9.5 to 12.7 |
| 1 Mbit/s | 300 ms | 90 s | 70 to 71% | 1.10 to 1.12 | 4 to 7% | 12 to 21 |
| 2 Mbit/s | 20 ms | 90 s | 73 to 74% | 1.08 to 1.09 | 13 to 17% | 4.6 to 5.9 |
| 2 Mbit/s | 300 ms | 90 s | 72% | 1.07 to 1.09 | 10 to 13% | 5.8 to 7.7 |
| 2 Mbit/s, but told 100 | 300 ms | 60 s | 82 to 83% | 1.08 to 1.09 | 27 to 28% | 3.1 to 3.3 |
| 10 Mbit/s | 20 ms | 40 s | 73 to 74% | 1.08 to 1.10 | 46 to 52% | 1.05 |
| 10 Mbit/s | 300 ms | 40 s | **67 to 68%** | 1.08 to 1.09 | 32 to 33% | 1.07 to 1.08 |
| 100 Mbit/s | 20 ms | 40 s | 74% | 1.06 | 6 to 17% | 1.04 to 1.05 |
| 100 Mbit/s | 300 ms | 40 s | **67%** | 1.05 | 3% | 1.11 |

## In a model
`go test -v ./internal/fetch` runs the real rules at 120 members against a modelled link, which has no TCP and no limit of 75%. It is the only measure of
119 peers, and of a member at 1 Gbit/s. With round trips of 300 ms that member used 66 to 70% as the code changed, because its peers together queue only 32 MiB for it.
The test asks 60% of that case, and 70% of all others.

## A file that stays unreadable
The scenario `unreadable-file` fails every read of one file for 20 s, while a reader keeps asking. It requires the alert's condition, and at most ten writes of the file.
In the model such a file is fetched under ten times in five years. Each restart of the process begins that count afresh.

## Not measured
Links that lose packets at random, TLS, other kinds of congestion control, and how late a mirror's new rounds are while the past fills a slow link.
