# A benchmark that can be trusted

## The problem
The guide told operators to run 24 mirrors for 40,000 clients with lists of eight, and `tallylab bench` could not play that. Its waiters listed every mirror, spoke no TLS,
and came from one address. With 12 mirrors it missed 1.07 million of 1.2 million deliveries, while the load took 26 to 28 of 32 cores. With five it needed a wider range of ports.
A lost read, or a real client that missed a round, did not fail a run.

## What was built
[The laboratory's page](../lab/README.md#the-benchmark-under-load) says how it works. These were the choices.

- **Each client has an address,** bound with `IP_BIND_ADDRESS_NO_PORT`. That holds 323,000 connections with the kernel's defaults. A wider range of ports would have left all clients in one network, whose turns a mirror treats differently.
- **Waiters run the clients' real machine.** A model would be cheaper by about a tenth, but would have missed the storm in a halt, below.
- **Busy mirrors are busy by rank and by reads,** five times over. They cannot also be in five times as many lists, since a process here has 20,000 files. They hold 16,000 streams, and the others 13,000.
- **A verification counts as its thread's CPU time.** By the wall clock, one preempted thread would add its wait to 1,750 clients.
- **The cores are watched in fortieths of the period.** One run was 46% busy on average, and full for just the 100 ms in which the rounds went out.
- **TLS is Go's own.** A copy costs the load about 15 µs on four cores, of which TLS is a fifth, and no part is over a quarter. So a record layer of our own was not built.

The waiters of version 2, and the paths of version 1, were deleted.

## Every run
All had 120 members, unless they say otherwise, on one virtual machine of 32 EPYC cores that did nothing else. The host took 2% at most. Times are in ms, and **each row is one run**, so small differences mean nothing.
Only the long polls ran in turn with `a16f3d4`, which has no compact streams or relays. With its own benchmark and five mirrors without TLS, its shipped clients had a lag p99 of 97 to 125, a read p99 of 606 to 1,098, and 8.4 to 9.6 cores.
Commit `54e746b` has compact streams. Commit `6790fc7` adds the pacing of ranks and the naps in which a mirror gathers requests, and a load that need not be woken.
Windows of under 30 rounds may hold no vote on a block, which takes 23 cores for 0.8 s.

| case, with 40,000 waiters | commit | rounds | lag p50; p99 | read p50; p99 | cores: mirrors; load | cores full, a period |
| --- | --- | --- | --- | --- | --- | --- |
| long polls, 24 mirrors, 300,000 reads | `a16f3d4` | 10 | 50; 107 | 0.9; 162 | 13.5; 8.2 | 150 |
| | `54e746b` | 10 | 50; 111 | 1.0; 160 | 13.5; 8.2 | 150 |
| | `6790fc7` | 8 | 44; 100 | 2.3; 87 | 6.2; 6.7 | 100 |
| shipped, 24 mirrors, 300,000 reads, all over TLS | `54e746b` | 10 | 63; 182 | 5,964; never, as 568,788 were lost | 14.1; 12.2 | not kept |
| | `6790fc7` | 30 | 61; 174 | 236; 3,080 | 12.9; 12.1 | 850 |
| the same, with `--cores 6,14,12` | `6790fc7` | 30 | 162; 283 | 123; 2,392 | 11.3; 10.2 | 700 at the mirrors, and longer at the load |

No delivery was missed in those. A TLS connection took 15.0 KB of a mirror at `54e746b`, and 9.5 and 9.9 KB at `6790fc7`, with 5 KB more in the kernel.

| other case | commit | result |
| --- | --- | --- |
| the floor, shipped | `54e746b` | Void, with nearly everything lost. It reckoned its lead before it had counted its servers, so the crowd came at once. That is mended, and was not run again. |
| reads alone, `--cores 2,16,14` | `a16f3d4`, `54e746b` | Void. The members were pinned to two cores before they had filled their buffer. |
| 800,000 reads a second, `--cores 3,16,13` | `6790fc7` | None was lost, and the mirrors took 13.1 cores. The load's 13 were full, so the p99 was 1,737. |
| 200,000 streams on relays, `--cores 6,16,10` | `6790fc7` | **36,711 of 1.6 million were missed,** and the best round's p99 was 279. The crowd arrived at a pace for 32 cores, on the load's ten. |
| all mirrors crash, under the whole shipped load | `6790fc7` | Every waiter was on time after **16.5 s, and 4.6 million reads were lost.** The cores stayed full, and the load had 17 of them. |
| 200,000 streams on relays, arriving in 30 s and not 9; 7 rounds | `548bfb2` | None was missed. Lag p50 was 158 and p99 291, or 270 until the copy was in the socket. A stream took 8.1 KB. The relays' cores were full for 150 ms, and the load's for 200. |
| 500,000 reads a second, `--mirrors 8 --cores 6,8,18` | `548bfb2` | None was lost, but the mirrors' eight cores were full and the p99 was 1,032. The load had room. So 63,000 a core is the limit. |

### The faults, which collapsed before they began
At `548bfb2`, all eight faults were to meet 40,000 shipped waiters, 100,000 reads a second, and 192 Go and 48 TypeScript clients. **The crowd collapsed as it arrived,** with no fault at all, and stayed so for about 160 s.
Of 4.88 million deliveries 577,245 were missed, and 14.6 million reads were lost. The real clients were up to 157 s late, and missed 933 rounds. No answer was wrong. The cores were full, with 11.1 for the mirrors and 14.5 for the load.
Waiters gave up 6.0 million dials and streams, and the load completed 1.6 million handshakes.

The same crowd had arrived safely four times at earlier commits. Since then, clients join their mirrors within 13.5 s, and the load's processes have fewer threads. This run also had ten times the real clients, and had just built a hostile mirror.
I did not find which of these set it off. It was not run again. Whatever began it, an overloaded crowd kept itself overloaded, as in [R12](bugs/R12-crowd-collapses.md).
The restarts in turn overran their rounds, so the halt was in effect not played. A fault that slips now fails the run.

So the only clean figures for faults are small ones, from the first form of the machine: 1,000 waiters, eight mirrors, seven members and 5,000 reads a second, on four cores.

| fault | health | dies | hangs | lies | withholds | a quarter die | restarts in turn |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the slowest waiter | 114 | 114 | 93 | 119 | 99 | 118 | 111, and a real client 240 |

After a crash of all eight, every waiter was on time in 1.3 s. After a halt of 30 s, they were 2.8 s behind the mirrors. That run failed for the judge's two mistakes, below.

### The whole load, six more times
To see whether the collapse was new, `6790fc7` and `18fc8ed` took turns under 40,000 shipped waiters and 300,000 reads a second, with `--rounds 10` and 96 real Go clients. **All six runs failed.** No answer was wrong.

| commit, in the order played | deliveries missed, of 400,000 | lag p50; p99 | reads lost | cores: mirrors; load | the machine was busy | the host took |
| --- | --- | --- | --- | --- | --- | --- |
| `6790fc7` | 0 | 93; 307 | 3,095,849 | 12.5; 16.0 | 97% | 1.8% |
| `18fc8ed` | 0 | 78; 207 | 663,497 | 13.1; 12.9 | 91% | 4.7% |
| `6790fc7` | 0 | 118; 340 | 3,312,870 | 12.1; 15.6 | 96% | 3.2% |
| `18fc8ed` | 0 | 71; 186 | 667,499 | 13.5; 13.7 | 93% | 2.0% |
| `6790fc7` | 0 | 88; 303 | 3,397,986 | 12.4; 16.5 | 98% | 0.7% |
| `18fc8ed` | **96,929** | 124; never | 4,907,170 | 12.7; 16.2 | 99% | 1.5% |

So the one run of `6790fc7` that lost nothing did not repeat, and the overload is older than the changes suspected above. Every run lost reads from its first rounds on.
In the two better runs of `18fc8ed`, the losses were falling by the fifth round. In its third, a part of the load was 6 s behind. The real clients missed no round in any run, and were at most 341 ms late.
This machine has no room to spare for both ends of that load, so these runs cannot say how mirrors on machines of their own would fare.

## What it found
- **Waking costs more than answering.** The same reads took 6.6 cores on five mirrors and 13.5 on 24, since each mirror fell asleep between any two. I had expected the copies to be the cost of more mirrors.
  The naps, with the load's own change, brought it to 6.2.
- **Later ranks delayed the first.** On four cores, unpaced, rank 0 was in the socket at 36 ms (p99) but verified at 129, and a later rank won half of the deliveries.
- **A halt set off a storm.** Mirrors ended their streams and refused new ones, so 4,000 feeds were closed 22,364 times in a halt of 24 s at seven members. The mirrors took 0.7 cores, against 0.2 in health. They now keep compact streams.
- **Two failures were the judge's own.** It took the documented 503 for `latest` in a halt as a lost read, and the gap that a withholding mirror leaves as a wrong answer.
- **Pinning the members was a wrong guess.** On six cores the first waiter had its round after 121 ms, and after 20 ms without pinning.

## The roofline
A shipped round is 320,000 copies, and they go out within 0.4 s of the due time, beside 160,000 reads. A plain read cost 43 µs for both ends together, and the shipped run took 12 cores more than the plain one.
If TLS adds a quarter to a read, a copy costs about 55 µs for both ends. Those 0.4 s then hold 26 core-seconds of work, where the machine has 13 (calculated). That agrees with the 850 ms for which it was full.
So one machine of this kind cannot show a read p99 of 100 ms under that load, and half of the work is the clients'. The mirrors' 12.9 cores miss the target of 8 all the same, and 7.9 of them are the kernel's.

A read costs the load as much as the mirror, about 16 µs, and five sixths of that is in the kernel. A million a second would need 32 cores for the two, and leave none for the members.

What is left to try is the load on a second machine, and spreading the later ranks over the quiet second half of the period.
