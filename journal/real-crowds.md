# What 40,000 real clients showed that the simulation had not

The rules for two streams had passed a simulation, in which reads needed no connections, and the first real crowd filled every mirror and took over a minute to be on time.
The client was changed so that reads open few connections and streams come first, and the generator was given twice the cores. A crowd is now on time at once, at the cost of reads that can wait seconds when a mirror fails.

[The results](results/storms.md) have the figures of the later commits.

## How the test is built
| question | options | choice |
| --- | --- | --- |
| How does a mirror lie? | Replace it with a liar; put a proxy in front; or build it with one more file. | The last. A replacement is first a death, so the lie never reaches the connections that matter. A proxy needs two files for each connection, and would slow the healthy rounds too. |
| Who verifies? | Each client, or each process. | Each process, since 40,000 pairings a round would take about a minute of CPU. The liar changes the value and not the opening, so that clients do not queue behind one shared check. |
| How are handshakes counted? | By the kernel, by a transport of our own, or inside the client's transport. | Inside it, by reflection. The kernel gives only the mean, and another transport would take away the very limits that are on trial. |
| How are faults timed? | By a controller, or by each host's clock. | By the clock, as in `strike.sh`. A fault then lands within about 50 ms of its moment, which is inside a broadcast. |

## The first runs
These had hosts of 4 cores. The new client was one of the drafts that led to `5a0c4c7`.

| | old client | new client's draft |
| --- | --- | --- |
| a crowd that starts together is on time after | about 45 s | 82 s |
| reads that failed meanwhile | 38,000 | 69,000 |
| failed reads, when one mirror lied, held rounds back or lost its packets | 0 | 1, 9 and 2 |
| clients' waits of over 5 s, with three rounds 2.5 s late | 2,277 | 456 |

- **Reads filled the mirrors.** A slow answer made a read open another connection, which then stayed for a minute. Clients held five or six each, every mirror was full after 4 s, and each newcomer took the place of somebody who then dialled again.
- **A read had no second try.** Retries were earned only by reads, so a quiet client that had spent them at the start had none for a mirror that failed minutes later.
- **The search began as the late round came.** A round that was 2.5 s late, plus the usual 100 ms, looked like two mirrors holding it back. The crowd made 60,000 handshakes at the worst moment.

All three were mended by `3ab710b`. The machines changed at the same time, so these runs do not say how much of the gain is the mends'. The old client alone went from about 45 s to 16.

## Wrong guesses
- **We sized the machines by their average use.** A host of clients used 0.7 cores in health, but wanted over five for the two seconds of the start. A starved client gives up its handshakes and begins new ones, so the generator can make a storm by itself. The host that lost 48% of its time to others took 78 s, and the best took 6.
- **We counted a mirror's cores as its own.** The tunnel and the load of reads left it 1.7 of the 3.
- **We judged the first run by one host,** which said 32 s. A crowd's figure is its worst host's.
- **We put all 120 members on one host, and then restarted 39.** Five such restarts made a round at most 1.3 s late, and one made a round 4.4 s late, which cost the hour its limit. The run stands as missed. The next should spread the members over several hosts, with the same timetable.
- **We expected the old clients to collapse after late rounds.** With ten mirrors they had places enough. They were also quicker than the new ones to leave one failed mirror, in a small crowd.

## What is left
- Reads that wait 5 to 10 s, or fail, when two or three mirrors are faulty.
- Nothing moves clients back to a mirror that has returned, so those that stay up become full.
- A client whose first call is a read dials every mirror.
