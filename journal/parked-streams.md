# Parked streams: the gate

Browsers speak only HTTPS, and a million streams in the kernel would need 45 cores for a lag of 250 ms (calculated). Yet every stream gets the same few bytes.
So the plan is to *park* a finished TLS stream: take it out of the kernel with `TCP_REPAIR`, and write each round as one ready-made frame.
That is much to build, so a gate comes first: **a million streams must be swept in 350 ms on eight cores.** Figures are measured unless they are called calculated.

**The gate is passed, but with no room.** Of 15 sweeps, 14 took 295 to 342 ms, and one 418. Lag p99 was 295, 367 and 312 ms in three runs.
The sweep and the kernel program have since become [the keeper](keeper.md). The rig below is in the history, at `94e6d0d6`.

## What was known

A throwaway had parked real clients, with one core for sending. Chromium, Firefox, Node, Java, Python, Go and curl all took its events.

| µs of CPU for a copy, with 15,000 clients | sending | its acknowledgement |
| --- | --- | --- |
| Centrifugo 6.9.1, with server-sent events | 38 to 45 | 9.3 to 10.5 |
| a bare loop of `tls.Conn.Write` | 6.3 to 6.5 | 4.7 to 5.1 |
| parked | 1.7 to 2.0 | 2.3 to 2.5 |
| parked, a million made-up streams, with XDP | 0.96 to 1.34 | 0.57 to 0.75 |
| the same with tc | 0.97 to 1.26 | 0.97 to 1.26 |

Its first version reused a nonce when session tickets were on, and sent 252 frames to a vanished client. Prefetching, a direct table and a ready key stream each saved 0.2 µs at most.
From one core we calculated 225 ms for eight, or 340 if they contend as they do for [leases](leases.md). The second guess was the better one.

## The rig

    unshare --net --mount sh -c 'mount -t sysfs none /sys && go run -C experiments ./parked -rounds 5'

Eight threads each own an eighth of the streams, a core and a queue of a veth. Each stream has its own AES key, and an event has 119 bytes.
A kernel thread takes each queue's acknowledgements **on that same core,** and preempts the sweep as an interrupt would. So the eight cores pay for both directions.
At the far end, on eight other cores, a kernel program notes when each new segment came, and turns it into its acknowledgement. Lag runs from the due time to that note, and a missing copy counts as infinite.

The machine had 32 EPYC cores and nothing else to do. Each cell has three runs of five rounds.

| | a million | with 0.5% lost each way | 700,000 |
| --- | --- | --- | --- |
| lag p50, ms | 142; 162; 152 | 145; 146; 160 | 114; 106; 111 |
| lag p99 | **295; 367; 312** | 311; 318; 339 | 294; 216; 246 |
| lag p99.9 | 316; 407; 336 | 485; 485; 513 | 315; 227; 266 |
| the slowest thread's sweep | 295 to 418 | 301 to 355 | 218 to 322 |
| µs a copy: sending, with the searches for repairs | 1.30 to 1.57 | 1.31 to 1.57 | 1.39 to 1.63 |
| its acknowledgement | 0.86 to 1.03 | 0.87 to 1.04 | 0.86 to 1.02 |
| copies missed; dropped by the link | 0; 0 | 0; 0 | 0; 0 |

A stream takes 1.1 to 1.3 KB of the process, and an entry in the kernel's hash map. Most of that is Go's AES-GCM.

## Where the time goes

The eight cores compute all the time, so the limit for this code is its own cost: 2.3 µs × 125,000 is 290 ms. The last are last because they stand at the end of their thread's share.
In the sweep of 418 ms the mean thread needed 326, so one was held up, and no other could help it.

A profile of one Xeon core has no single culprit. The largest parts are the kernel's look-up of the flow, the kernel's buffer for each frame that it copies, and AES-GCM, in that order.

| tried, on one Xeon core | µs a copy, both directions |
| --- | --- |
| 64 frames for each flush | 2.2 to 2.3 |
| 192 frames | 2.2 to 2.3 |
| the receiving thread waits 50 µs for more | 2.5, since it also polls in vain |

The throwaway's veth lost 3 to 12% of all exchanges. Ours loses none, probably because its receiving threads run at once.

## What follows

- **Build the keeper.** A copy costs a fifth of a bare TLS write, and a twentieth of Centrifugo's, though on other rigs.
- **Expect to miss 350 ms for a million** once churn shares the eight cores. Visits of five minutes need 1.3 cores of handshakes (calculated), so handshakes must yield to a sweep.
- Threads should take streams in blocks from one list, so that one slow core does not set the tail. A direct table would save the look-up. Neither has been tried here.
- **Not shown:** a real card, which might send without a copy, and real clients, IPv6, seals, parking itself, and the end of a stream. No test plays the kernel program's refusals.
