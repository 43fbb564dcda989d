# First copies first

Under the brief's load, [55% of the lag was waiting for a core](where-the-time-goes.md). The aims were a lag p99 of 115 ms, a read p99 of 300, and a million plain reads a second on 16 cores.
**Lag p99 fell by about a third, to near the aim. Reads miss theirs, and so does the million.** Times are ms, and measured unless they are called calculated.

## The rule
First copies come before reads, and reads before later ranks (`internal/httpd/precedence.go`). Whatever comes later calls `sched_yield` after every fourth answer or copy.

- Reads give way from the due time until 55 ms after the mirror's last first copy. A round that does not come ends that after 165 ms.
- While rank 0 is written they pause altogether, now for up to 150 ms and not 50.
- Later ranks count their 55 ms from the end of rank 0. From rank 2 on they give way until they are 300 ms late, and at 450, not 250, reads pause for them.

The pause alone orders only one process. A small mirror was done early, and its backlog of reads then took the cores from other mirrors' first copies, and from the waiters that had yet to read theirs.
A yield orders the whole machine with no privilege, and holds no lock. On a mirror's own cores it returns at once, **so this gains nothing on a machine that runs nothing else.** It should help where a proxy shares the machine, which we did not measure.
Later ranks [yielded once before](bugs/KB21-briefs-load-loses-reads.md), until clients gave their streams up. Now their lateness counts from each rank's own time, and the pause of reads stands behind it.

## Whole runs
This is [the same command](where-the-time-goes.md#the-first-table-the-briefs-load) on 32 EPYC cores, with the load generator unchanged. No answer was wrong, no read lost and no delivery missed. The host took 0.1% at most.
The new runs also give the busy mirrors eight threads and not four, which by itself gained nothing.

| code | lag p50; p99 | the median round's lag p99 | read p99; the median round's | streams given up | a later rank led |
| --- | --- | --- | --- | --- | --- |
| 2a2a6908, where ranks still counted from the start of rank 0 | 54; **128** | 115 | 606; 428 | 0 | 1,478 |
| 001d6146, before | 65; **190** | 182 | 795; 520 | 1,255 | 75,230 |
| 2a2a6908 | 55; **139** | 113 | 1,065; 578 | 366 | 3,154 |
| **7c745926, as shipped** | 52; **112** | 102 | 803; 408 | 40 | 1,335 |
| **7c745926** | 53; **121** | 105 | 1,065; 467 | 7 | 1,540 |

The last two ran on another such machine, with no run of the old code between them. So the aim for lag was met in one run of two, and not in three of three.

## Where the time goes now
This is the third run above. Lag p99 was 139, and the limit 35: 9.3 to a mirror's disk, and 40,192 copies of 20.5 µs on 32 cores. The waiters' own reading adds 19 (calculated).
A read took 44 typically, and 1,065 for the slowest 1%. A cell has when half, 90% and the last had finished in the median round, and in brackets the last of any round.

| phase | now | [before](where-the-time-goes.md), run 3 |
| --- | --- | --- |
| active members: stored | 17, 29, 37 (127) | 18, 28, 41 (82) |
| mirrors: arrived | 12, 16, 19 (109) | 13, 18, 23 (69) |
| mirrors: stored | 18, 31, 45 (238) | 21, 34, 45 (102) |
| mirrors: served to rank 0 | 64, 94, 111 (301) | 62, 129, 178 (290) |
| waiters: in the socket | 44, 78, 112 (320) | 49, 103, 176 (287) |
| waiters: verified | 55, 90, 127 (447) | 58, 114, 238 (328) |
| 192 real clients: verified | 62, 87, 110 (248) | 56, 88, 140 (195) |
| a mirror's sending: quickest 90% (slowest 10%) | 11.7 (13.4) | 12.3 (34.3) |
| its wait for a core meanwhile | 30.7 (63.9) | 30.6 (107.6) |
| its disk | 5.7 (15.4) | 7.0 (9.5) |
| up to the 90%: computing, sending, disk, waiting | 7, 21, 13, 59% | 8, 22, 16, 55% |
| the last mirror was a busy one, in rounds of 30 | 11, mostly by 54 | 26, by 115 |

The tail has shrunk, and the middle has not. A mirror's 12 ms of sending still take 42, since all mirrors and waiters want the cores together, and that is the roofline of 45.
In 16 rounds the last mirror had no more work than the middle one, and was 38 behind it. In three it lost most on its disk or its check, and in one it waited for the members.

## What each change gains
One run's figures differ by a third from the next one's. So `experiments/rotation` switches the rules with the round's number. A cell is the median of five rounds' p99, with their range. **Differences under 15 in lag, or 150 in reads, are noise.**

| by itself, in a run where the host took 0.8% | lag | reads |
| --- | --- | --- |
| as before | 186 (158–234) | 606 (557–1,311) |
| busy mirrors have eight threads | 180 (139–188) | 655 (606–786) |
| reads pause for 150, and no rank begins within 55 of the end of rank 0 | **141** (128–158) | 704 (664–795) |
| reads give way | **135** (118–139) | 754 (582–1,655) |
| later ranks give way, and are late at 450 | 209 (172–217) | 655 (606–918) |
| **all of these** | **115** (102–152) | 598 (532–713) |
| all but the threads | 116 (104–168) | 786 (672–811) |
| all, and reads pause from the round's arrival | 104 (95–133) | 664 (631–1,786) |
| all, and one thread for later ranks | 122 (100–246) | 598 (492–1,589) |
| all, and the load's waiters have a high priority | 108 (99–154) | 721 (557–827) |

That later ranks give way shows no gain here, since the cores stay full until those are overdue. On four Xeon cores, with eight mirrors, 5,500 waiters and 48,000 reads a second, it took the reads from 291 to 117.
There all the changes together took lag from 152 to 83, and reads from 387 to 179.

In a second run, on a quiet host, all of these gave 101 (90–112) and 446 (291–508). **No variant beat that:** a yield after every answer or every copy, a rush of 100 ms, a pause of reads from the due time or for 15 ms after rank 0,
3 and 14 threads, yields that tell Go's scheduler, or ranks that are late only at 600. Their lags were 97 to 110, and their reads 381 to 487. Three threads for reads gave 123 and 557.

An earlier run had no yields. It paused reads for 150, counted ranks from the end of rank 0 and late at 450, gave later ranks one thread and busy mirrors nine, and added a thread for reads after two full batches.

| with no yields | lag | reads |
| --- | --- | --- |
| as described | 148 (126–164) | 352 (291–467) |
| but ranks count from the start of rank 0 | 137 (130–223) | 463 (373–918) |
| but late at 250 | 137 (125–174) | 573 (492–1,212) |
| but ranks 80 apart | 145 (117–166) | **303** (250–340) |
| but 4 and 18 threads | 174 (139–186) | 307 (274–565) |
| the same, and reads pause from the due time | 154 (122–231), but 88 into the socket | 307 (256–328) |

The last row led to the yields: the copies were in their sockets early, and the waiters then found no core. Ranks 80 apart would put rank 7 beyond the 500 that `lab/storm` allows beside mirrors that hold rounds back.
With 32 threads for every mirror, lag was 258.

## What stands in the way
**Reads: the cores are full, with the product and the load in equal parts.** The mirrors take 12.0 to 12.9 cores, and the load 11.7 to 12.7. The first 800 ms of a period hold 273,000 reads at about 55 µs for both ends,
320,000 copies at 36, and 2 core-seconds of members. That is 28 core-seconds of the 26 that there are (calculated). Later ranks must be out by about then, so they come before some reads, whatever the order.
Two to four rounds of 30 also have a read p99 of 800 to 1,600, before and after, and set the whole run's. We did not trace them. [A block's vote](gathering-requests.md) and its seals are the likely cause.
Fewer copies are the way that is left: [two running streams](probing-one-machine.md) gave 317 in the median round.

**Lag: the worst rounds.** The median round meets the aim, but a run's p99 is that of its worst few. In those a mirror's sync, or the members, came late on cores that the first writers had filled.

**The million: the load, and loopback.** `--mirrors 16 --cores 3,16,13 --rate 1000000 --burst 1` failed before these changes, which do nothing for it. The load's 13 cores were full (12.9), the mirrors' were not (14.4 of 16), and 321,260 reads were lost.
Three quarters of the mirrors' time was the kernel's, which includes the receiver's side. On one Xeon core each, a plain read cost mirror and load about 11 µs each, and their calls to the kernel were 63 and 71% of that.
So even a load with no code of its own would gain under a third. [Across machines](results/machines.md), 12.6 cores of mirrors answered a million.

## Less work for a read, which failed
These are shares of a profile on four Xeon cores, over TLS.

| | the kernel's calls | the largest other item |
| --- | --- | --- |
| a mirror's copy | 78%, in one `sendto` | the cipher's state, 3% |
| a mirror's read | 43%: one `sendto`, one `recvfrom`, and its part of an `epoll_pwait` | the cipher, 5%; the clock, 3% |
| the load's read | 53% | the cipher, 5% |
| the load's copy | 27% | the clients' machine, about 11% |

There is nothing to batch, since a connection has one request at a time. The collector is 2% of the servers' time.
`experiments/rotation/prefetch.patch` fetches a reader's memory and its TLS keys ahead, as a broadcast does for waiters. A mirror's read fell by 2%, and its copy not at all.
The same for the load made a copy 15% cheaper and a read 5%, in one pair of profiles. That is under 3 ms of lag (calculated), so neither was kept.

## Wrong guesses
- **More threads for the busy mirrors would cut the lag.** The writers then finish sooner, and the waiters later.
- **The waiters starve only because the load's readers have a higher priority.** With the yields, the same priority for the waiters gains nothing sure.
- **Resting between ranks for as long as the last one took** would let reads catch up. On four cores it gave 278 against 291.

## The costs
- Reads may pause for 150 ms in each round, where a stranger holds enough streams of rank 0. The mirrors took 0.5 to 1.4 cores more in the first runs above, which is about what runs differ by.
- If its first mirror fails, a client's round is later by as long as the second one's rank 0 takes.
  On four cores, with 5,000 waiters and 37,500 reads a second, the first of 42% of them died, hung or withheld. The slowest waiter then took 312, 225 and 327, and 92 in health, so **P31's 250 held with little to spare.**
  Before, it took 301, 214 and 280, and 209 in health. The slowest real client took 233, and 149 before. Those are single runs, in which the host took 11% and 3.5%. Faults were not played at full size.
- Floods cost no more. Under `floods.sh` with pipelined requests, and with readers that do not read, lag p99 was 48 and 45, against 48 and 47 before. A newcomer's first answer took 46 and 33, against 35 and 44.
- A busy program on the same cores now gets more of them from reads, for at most 165 ms and a step after each round. That is only argued.

## With the other changes, on a busy host

The head start, the new dialler and the rules for a crash were then merged in, and the same command ran on both codes in turn, each with its own load generator.
The host was short of cores throughout. **Every run of either code failed, by lost reads.** No answer was wrong, and no delivery was missed.

| in the order of the runs | core-seconds waited for the host, of about 4,200 | lag p50; p99 | the median round's p99 | reads lost, millions |
| --- | --- | --- | --- | --- |
| 001d6146 | 403 | 108; 397 | 295 | 1.23 |
| merged | 182 | 70; **279** | 166 | 0.25 |
| 001d6146 | 254 | 95; 315 | 287 | 0.66 |
| merged | 749 | 148; **475** | 385 | 8.49 |
| 001d6146 | 178 | 88; 287 | 254 | 0.06 |
| merged | 346 | 86; **258** | 201 | 1.09 |

Where the host took about as much, the median round's lag is a third lower. The whole run's p99 gains less, and no fewer reads are lost.
The worst round was the 26th in five runs of six, in both codes. So something in the schedule causes it, probably the block's vote, and that is the next thing to trace.
The merged code has not had this load on a quiet host.
