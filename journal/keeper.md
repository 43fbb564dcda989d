# The keeper

[The gate](parked-streams.md) showed that a million made-up streams can be swept in about 300 ms on eight cores. This entry is about parking real ones. [The manual](../docs/KEEPER.md) says what it does.

**Parking works, and [a later entry](a-million-streams.md) measures it at full size.** Go, curl and Node read every byte through loss and restarts. The most that were parked here is 412,416.
Figures are measured unless they are called calculated.

## Why no nonce seals two texts

1. The mirror cuts `crypto/tls` off from the socket before it offers a stream. Only a refusal with that offer's number lets it write again. After silence or a broken session it ends the stream.
2. The keeper seals nothing until its last step is over, and refuses nothing after that.
3. It proves the record number by opening the mirror's last record, which must be application data.
4. An entry never changes, and a stream's record number follows from the entry. A stream ends with a reset, and never with an alert.
5. Keys are in one process's memory, and nowhere else.

A test kills the keeper, kills the mirror, and stalls the keeper past the mirror's patience, at each of six steps. It watches the wire for two texts at one place.
A wrong record number fails it, and taking silence for a refusal fails the session's own test.

## Where we left the design

| the design | what was built | why |
| --- | --- | --- |
| The keeper follows its mirror. | The mirror reads its own stream through a pipe, and sends entries over the socket that carries offers. | The privileged side then parses no HTTP. An offer names an entry that is already there. |
| The keeper closes the socket in repair mode. | It disconnects it, with `AF_UNSPEC`. | Closing does nothing while the mirror has it open too, and an eviction could then send a FIN. Now the kernel also refuses any later write. |
| One thread owns each share. | Threads take blocks of 256 from one list, in the order of rank and turn. | At the gate, one slow thread set the tail. A quiet block is also skipped until its next repair is due. Neither gain was measured by itself. |
| Places are counted as at a mirror, with evictions. | A network gets a place while it holds fewer than are free. | The mirror's tree would take about 300 bytes a stream (calculated). A refused stream stays in the kernel, under the mirror's rules. |
| A SYN draws an acknowledgement. | It draws nothing. | The stream's next frame has the same effect within a period, and a forged SYN then costs no frame. |
| A restarted mirror goes on at the last piece. | It also compares a hash of the seal's pieces so far. | A mirror with an empty store may come back with another certificate. Sending that seal again every time would cost up to 11 sweeps. |

Ranks are swept in order, but with no pause between them. A stream that stays in the kernel is offered again after 1, 2, 4 and up to 32 events.

## Figures

| | result | on what |
| --- | --- | --- |
| building a frame, with 100,000 streams | 0.64 to 0.72 µs | `BenchmarkSweep`, one EPYC core of a busy machine |
| memory for a stream | 897 bytes of heap, and 117 to 124 in the kernel | the same; the kernel's count for its tables |
| the keeper's growth for each of 4,000 to 8,000 streams | 1,304 to 1,418 bytes | `tallylab parked`; it includes the process's warming up |
| 4,000 clients with 1% loss each way: a crash of the mirror, and an outage of 10 s | no copy missed, and no stream broken | the same, on two crowded cores, so its lags say nothing |
| frames to a vanished client | at most 20 | a test on a fake clock |
| clients parked after 20 s, and after 80 s | 107,000 to 119,000, and 367,000 to 412,000 | three runs on 32 EPYC cores, with eight for the servers |

With the collector's tenth, a stream takes 1.1 KB (calculated). Go's AES-GCM is 784 bytes of it, which stands between us and 1 KB.
The limit for a round is the gate's 2.3 µs a copy, or 290 ms for a million on eight cores. A seal adds 11 longer frames to each 30 rounds.

**Those three runs were meant to give lag for 500,000, and gave none.** We had guessed 12,000 admissions a second, and allowed 95 s. They began at 5,300 to 6,000, and fell to about 4,000 as the crowd's kernel had more to receive.
We do not know whether the mirror or the crowd was the limit. On one crowded core, a new client cost the mirror 1.4 ms and the crowd 1.9, rounds included.
Over half of the mirror's work for a connection was the handshake, a seventh its first seals, and a twelfth the offer. The keeper's part was a seventh as large as the mirror's, on one thread.

So **expect a host's death to miss 90 s for a million:** at that rate they need three to four minutes (calculated). Visits of five minutes would take about half of the eight cores, where the design allowed 1.3. The unit gives the keeper precedence for that reason.

## Wrong guesses

- A stream that was overdue but had not yet had its repair went on getting new entries. With the repairs at their cap, vanished clients took 24% of the link in place of 10%.
- Our first way to lose packets lost none, since a program at tcx cannot return "stolen". Only the test's demand for at least one repair showed it.
- With `tallylab origin` as the beacon, a mirror holds each seal back for want of its block, and then sends it whole. The laboratory now deals real blocks. A seal that is really late still costs the next round 11 sweeps.
- A stream can be offered before the same broadcast has reached the log, and was then refused. The offer now waits for that.

## An independent attack

It found no way to make one nonce seal two texts. It found these faults, each of which now has a test:

- **A mirror could not listen after a restart.** Leaving `TCP_REPAIR` clears `SO_REUSEADDR`. So one stream that the keeper had given back could hold the port for a minute, after which the keeper resets all. The keeper now sets it again.
- **A stream could get pieces of two seals.** If a resume replaced a seal that was half sent, a new stream and the log were at one position with different bytes. The hash of the pieces is now part of every position.
- **A stream that was parked before round 1 got no sign of life,** and could have missed rounds after a restart. It now stays in the kernel until then.
- **Eight missed offers left a stream in the kernel for 256 events,** or six minutes, though they may only have met a busy moment. The most is now 32.

These held, with real processes and a period of 250 ms:

| what was tried | result |
| --- | --- |
| Chromium's `EventSource`: a crash of the mirror, which came back empty, with 5% loss; then 45 s, a drain, and a new keeper | 318 rounds with no gap; it reconnected once, at the drain |
| OpenSSL asks for a change of keys before its request, or after it is parked | It stays in the kernel, or is reset. One that changes only its own key is parked. |
| 300 earlier answers on the connection, and a request sent behind the stream's | parked, and every byte read |
| the keeper paused for 8 s, and for 35 s | Parked streams caught up. One that was being offered was ended. |
| 20,000 forged packets with a stream's addresses and ports, at XDP and at tc | It went on. |
| five handovers and three crashes of the mirror, with over 90 streams | no stream broken, and each new head came |

**Admission has no one hot spot.** On two crowded cores, each of 12,000 clients cost the mirror 1.2 ms, the keeper 0.35 and the crowd 1.6, rounds included.
The mirror spent 34% on the handshake, 21% on switching threads, 11% on seals and 7% on the offer. At that cost eight cores admit about 5,500 a second (calculated), which is what the large runs began with.
The keeper's one thread takes about 130 µs an offer there, so it would be the next limit.
The later fall is probably the crowd's, which read every round while it dialled. With `--real`, a phantom now takes over at the keeper's first frame. That gain is not measured.

## Not shown

A real card, Firefox against this code, a resume with real parked streams, Windows, Apple's systems, and the unit under a running systemd. The keeper did start with only its three capabilities, with XDP and with tc.
Without `CAP_PERFMON` the kernel hardens its program against speculation, and the laboratory runs it as root, so acknowledgements may cost more than it shows. Nothing has been timed beside Nchan.

## The commands of the measurement
`tallylab parked` runs a mirror and its keeper on eight cores, and real TLS clients on the others. It needs root.

    tallylab parked --streams 1000000 --churn 3300 --uplink-mbit 2500 --loss 1 --faults restart,crash,outage
    tallylab parked --streams 1000000 --churn 3300 --real 2000

The first checks every byte. The second gives lag, with a kernel program in place of all but 2,000 clients.
