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
Starting each rank 55 ms after the one before cannot help, since a rank takes longer than that.

## A pause before the later ranks, tried and not yet kept

In this trial, a sweep that had sent 10,000 copies began its second rank no sooner than 100 ms after its start, its third at 300 ms, and each further one 50 ms later.
The runs had eight leases a client, AF_XDP, `--warmup 40s --rounds 30`, and members at the usual priority. Each row is one run, in the order played. None missed any of its 30 million deliveries.

| base | pause | lag p50; p99; most, in ms | the median round's p99 | real clients' p99 | mirrors' cores | the cores' wait for the host | answers called wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4846956` | no | 168; 1,049; 1,770 | 475 | 517 | 13.7 | 645 s | 0 |
| | yes | 122; 451; 713 | 340 | 191 | 14.3 | 409 s | 356 |
| | no | 102; 311; 606 | 283 | 146 | 14.1 | 242 s | 400 |
| | yes | 87; 248; 373 | 211 | 95 | 12.9 | 112 s | 0 |
| `037d511`, on a second machine | yes | 99; 340; 549 | 270 | 156 | 14.1 | 44 s | 0 |
| | no | 95; **291**; 549 | 240 | 173 | **13.6** | 30 s | 0 |

**No gain of the pause by itself is shown.** It won the first two pairs, but it ran second in both, and the host took less with every run, although 32 GiB had been written beforehand.
With the order turned round, on a quieter host, it lost by 49 ms. So the later run won all three pairs. The worst round of every run was the 19th, which probably meets the work on a block and its seal.

**The answers called wrong were probably the judge's mistake.** Every example shown was a seal's first piece, and the crowd called a piece false if it had not yet fetched that seal itself.
Since `037d511` it judges those later. Four of six runs failed so before that, counting the two with faults below, and neither of two after it.

## Faults

The million met `--faults dies,hangs,quarter,crash` in one run of each form, at `4846956`. No round was missed, but the old judge failed both, with 218 and 485 answers called wrong. The cores waited 148 and 84 s for the host.

| the slowest client | none | one dies; is back | hangs; is back | a quarter die; are back | all crash: until every client is on time |
| --- | --- | --- | --- | --- | --- |
| as shipped | 378 ms | 558; 529 | 515; 893 | 938; 960 | **14.3 s** |
| with the pause | 337 ms | 480; 502 | 475; 1,001 | 1,011; 971 | **12.2 s** |

As shipped, a death added 181 ms and a hung mirror's return 515, where 150 are allowed. A quarter's death kept within its second. **The crash misses its 3 s by far.**
The crowd had no room for over 4 million answers in each run, and the real Go clients were at most 2.6 and 2.5 s late. So much of that may be the crowd's own doing. Lies and withholding were not played at this size.

Two earlier tries failed at their start, as below. The next table is one run of 50,000 clients on eight equal mirrors, with four members, AF_XDP and three cores in all. No round was missed.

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
