# A million clients on one machine

## The problem

[Leases](leases.md) should give a million clients each round with a lag p99 of 250 ms, on 16 mirror cores at most. No machine here has a million sockets, so the crowd in `lab/load/leases` reads and writes
whole frames behind veths. [The lab's page](../lab/README.md#the-benchmark-under-load) has the command.

## The runs

All had 120 members and 24 mirrors on 32 virtual EPYC cores, with lists of eight. Three mirrors were first in five times as many lists, and had six threads where the others had two. Each row is one run.

| leases a client; sent by | rounds | missed | lag p50; p99; most | mirrors' cores | their memory |
| --- | --- | --- | --- | --- | --- |
| **eight, as shipped; AF_XDP** | 30 | 0 of 30 million | 120; **356**; 1,311 ms | **13.1** | 2,107 MiB, and 101 in the largest |
| two; AF_XDP | 5 | 0 | 82; 191; 246 ms | 5.7 | 1,593 MiB |
| two; `sendmmsg`, with the first crowd | 6 | 0 | 193; 631; 713 ms | 11.9 | 1,570 MiB |

**So the shipped client meets the target for cores, and misses the one for lag.** By round, its p99 was 213 to 244 ms for the first twelve, and then 238 to 303, but 471, 463 and 352 for three in a row.
Those three probably met the members' work on a block. The short runs met no such work. In the long run the members had the lowest priority, in place of machines of their own.
The mirrors refused 2.9 million asks in it, and clients asked for 4.8 million seals where they needed one million. So the members probably sealed late, and the run had more load than it should.
The 48 real Go clients beside the crowd had a p99 of 204 ms.

The first two rows differ by six million leases. So each takes at most 90 resident bytes, with the collector's slack, and each copy 2.5 µs. Eight leases by `sendmmsg` would take about 31 cores (calculated).
The crowd opened no streams. A real one would begin with eight million TLS handshakes, or about 3,000 core-seconds (calculated).

## The roofline

A copy costs the mirror 2.5 µs, of which over half is the veth's receiving side, and the crowd 0.6 µs. Asks and members take about 7 cores all the time. So the first rank needs 125 ms of the other 25,
after the 20 ms in which a round reaches the mirrors: **145 ms at best on this machine.** That does not rule out 250 ms.
The rest probably comes from sharing. A mirror that has sent its first rank goes on to seven more, and takes cores from those that have not. On machines of their own, it could not.
Starting each rank 55 ms after the one before cannot help, since a rank takes longer than that. A pause of 200 ms before the third rank was not tried.

## Faults

**No fault has been played against the million.** Both tries failed at their start, as below. This is one run of 50,000 clients on eight equal mirrors, with four members, AF_XDP and three cores in all. No round was missed.

| fault | none | one dies | hangs | lies | withholds | a quarter die | all crash, and return 1 s later |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the slowest client, from the due time | 123 ms | 178 | 181 | 182 | 168 | 190, and 224 once they were back | 2,489 |

## What went wrong

- **The first crowd collapsed,** in four runs of six. It began before it had the seals to judge by, and sent due asks before it read answers. So it asked two million times a second for answers that it then dropped.
  It now reads first. The two runs that survived, of which the third row is one, also counted the first seconds' copies as false.
- **The crowd's own cache misses were a third of the lag:** 299 ms, where the frames had arrived after 207. The gap fell to 6 ms with twice the workers, large pages, touching a whole block's clients first, and leaving timers alone on a copy.
  Those four were not measured apart.
- **The first two runs on a fresh virtual machine failed, twice.** Its cores waited 460 to 1,230 core-seconds for the host, and the crowd or its seals were not ready in time. A third such run had a p99 of 565 ms with two leases. So give a long `--warmup`.

## What the crowd leaves out

The real machine of `internal/feeds` would take about 2 KB for each client, so the crowd has a copy of its rules in 256 bytes, and no test holds the two together. It keeps its ranks fixed, and counts dials but makes none.
The mirror's kernel receives each ask on the crowd's core, and the crowd's kernel receives each copy on the mirror's. There is no loss, distance or network card.
