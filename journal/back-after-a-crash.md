# Coming back after a crash

After a crash of all 24 mirrors under [the brief's load](where-the-time-goes.md#after-a-crash-of-all-mirrors), every waiter was on time only 9.4 to 11.5 s after the restart, and 1.7 to 4.7 million reads were lost. The aim is 4 s and none.
[A prototype](probing-one-machine.md) got 5.1 to 5.7 s, but its mirrors dropped 150,000 hellos, and nobody knew why. Figures are measured unless they are called calculated or argued.

To repeat a run, apply `experiments/returns/probes.patch` at commit 023393cc, and build both commands into `bin`. It counts the load's dials by cause, and takes out the changes that the first argument names.

    python3 probe.py all --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s \
        --mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8

## The first changes, and why hellos were dropped
A mirror checks its genesis once. A client's first round takes back its other hellos, and it rejoins its mirrors in turn. Each row is one run on 32 cores, of which the host took at most 0.6%. No answer was wrong.

| variant | every waiter on time, s | reads lost, millions | hellos given up: waiters'; readers' | waiters' handshakes that resumed |
| --- | --- | --- | --- | --- |
| those three, kept sessions, and a round trip from the head | 5.5 | 1.02 | 137,000; 56,000 | 100% |
| without the last two | 6.0 | 0.80 | 136,000; 57,000 | 63% |
| no hello taken back | **13.5** | 3.44 | 240,000; 80,000 | 100% |
| all rejoin within 13.5 s, as before | 5.3 | 1.08 | 153,000; 67,000 | 100% |
| the wait between rejoins is 8 times a dial's, and not 32 | 5.4 | 0.45 | 128,000; 53,000 | 100% |

Half of the mirrors were on time in 0.9 to 1.0 s. **Taking hellos back is most of the gain.** Rejoining in turn showed none here, since reads had five seconds of backlog before it began.

**The dropped hellos came from the search, and from the load's readers.** In the first row, clients with no feed decided on 171,000 dials of a search, against 25,000 second and third dials of a hurry. The machine meanwhile finished only 13,000 handshakes a second.

| cause | dials | change |
| --- | --- | --- |
| Dying takes the mirrors a second. Streams that were cut after the round was overdue were searched at once, and the rest 2.1 s after the crash. | 44,000 at 2.1 s, and 28,000 just after the restart | A cut while the round is overdue counts as a try. |
| The search came 3.5 s after a mirror's last dial began, however late that was refused. | 125,000 | It counts from the refusal. |
| A stream's head ended the excuse of all mirrors that had been down, just ahead of its round. | 48,000, which the load mostly took back before it began them | The excuse lasts until that stream has had its round trip. |
| The hurry gave a busy mirror 600 ms. | 25,000 | A mirror that was down gets 1.8 s. |
| The load's 3,000 readers hung up after 250 ms, and began again. None got in for 4 s. | 50,000 | None: see below. |

[An earlier change to those readers](bugs/KB21-briefs-load-loses-reads.md#causes-and-fixes) was undone, because it left out that a real client asks all its servers after 2.5 s. Ours did that too (commit 59d43d69), but gained nothing and lacked files for 1,500 connections. It is undone again.

**Few handshakes resumed because package tls forgets a session after any failed handshake,** and so after each hello that is shed or taken back. A session now outlasts three failures in a row.
The load's readers still resume few, since they meet most mirrors for the first time.

## With the first version's changes
**The aim is missed.** These are three runs, one after another, with no run of the old code between them. No answer was wrong.

| the load's readers | the host took | every waiter on time, s | reads lost, millions | waiters' hellos given up | dials of a search with no feed |
| --- | --- | --- | --- | --- | --- |
| **as they are** | 0.8% | **4.8** | 0.89 | 70,000 | 48,000 |
| as the Go client | 2.6%; 0.8% | 4.5; 5.9 | 1.02; 1.50 | 90,000; 110,000 | 46,000; 111,000 |

The machine finishes at most 22,000 handshakes a second, from about 1 s after the restart, so the last waiters still meet the search. Reads resume after about 5 s, with a full backlog, and then only keep pace.
The genesis and the last changes to the search were not measured one by one.

When all 40,000 started at once (`--together`, one run, with only the first changes), 33,000 had a round within 5 s, and 1.08 million reads were lost. That aim is missed too.

## The promises
- **A client with one feed must not be its mirror's prisoner.** Hostile mirrors could cut their streams just as a round fell overdue, and have the search put off by 1.5 s. So a mirror that waits for its turn is searched as soon as a round is overdue.
- **A liar could end one outage after another,** by cutting its stream after each round, and have the good mirror's hello taken back each time. So that happens once in 16 s.
- **Rejoining over a fixed minute would leave every client exposed for that long.** So the wait follows how long dials wait, and a client of idle mirrors is back as soon as before. Hostile mirrors that sign slowly could still draw it out to a minute. Now it ends within 23.5 s, which slow dials could bring about before too.
- **A whole crowd's search can overwhelm the one good mirror, before this change and after** ([RJ1](bugs/RJ1-one-good-mirror-after-a-crash.md)). In `lab/storm`, all eight crashed for a second, and seven then held rounds back. The table has the longest lag, in s. P30 allows 3.

  | the seven turn after, s | 5.5 | 7.5 | 9.5 | 11.5 | 13.5 | 15.5 |
  | --- | --- | --- | --- | --- | --- | --- |
  | before | 5.8 | 4.8 | 2.7 | 1.7 | 0.8 | 0.4 |
  | waiting 32 times as long as a dial | 6.0 | 5.4 | 4.6 | 2.5 | 1.0 | 0.7 |
  | 8 times | 6.0 | 5.2 | 3.1 | 1.9 | 0.8 | 0.4 |

  That was weaker than before, so rejoining now begins 3.5 s after the first feed, and not 5. These cells have seeds 1 to 3. The crash alone costs 1.7 to 1.9 s, which the first table left out.

  | the seven turn after, s | 3.5 | 5.5 | 7.5 | 9.5 |
  | --- | --- | --- | --- | --- |
  | before | 5.9; 5.8; 5.8 | 5.8; 5.8; 5.7 | 4.8; 4.9; 4.8 | 2.7; 2.9; 2.7 |
  | 8 times, after 5 s | 6.1; 5.9; 5.8 | 6.0; 5.9; 5.7 | 5.2; 5.0; 4.8 | 3.1; 3.0; 2.7 |
  | 8 times, after 4 s | 6.1; 5.9; 5.8 | 5.6; 5.4; 5.4 | 4.7; 4.5; 4.4 | 2.6; 2.5; 2.3 |
  | **12 times, after 3.5 s, as shipped** | 6.1; 5.9; 5.8 | 5.4; 5.3; 5.2 | 4.5; 4.4; 4.1 | 2.5; 2.3; 2.1 |

  So the promise holds sooner than before. In the first seconds, where it is broken either way, the wait is up to 0.2 s longer. The row with 4 s let busy mirrors be joined faster than `TestMirrorsAreRejoinedAsFastAsTheySign` allows.

## An independent test
- **`TestWatchHasNoGaps` had a round 1.0 to 1.35 s late,** in 3 runs of 1,600, and with the old rules in none of 762. With its pairings cached, we got 3 more in 562, all alike.
  The good mirror had been lost 8 s earlier, and was in a long pause. The last feed then failed just before the round was overdue, so patience put the search off, and the hurry met a silent mirror first.
  Patience is for mirrors that were lost together. Now one that had no stream at the last round gets none, outage or not, and none of 2,969 runs failed, nor of 1,172 with the final code. A mirror that has been full keeps it, or two crowded scenarios cost too many handshakes.
  The old rules have the same hole. They probably met it less often because they found the good mirror sooner, and a stream that has lasted 10 s earns a short pause (argued).
- **The load** takes a hello back only when the shipped rules say so, and keeps sessions with the Go client's own code. It still offered P-256 after that client had gone over to X25519, which is dearer. Both now take their settings from `sessions.NewConfig`.
  A real client keeps a surplus hello that a hearing waits for, and the load holds no hearings, so there it is lighter. Its readers, which hang up after 250 ms, are heavier.
- **Real clients** missed no round and got no wrong one when eight mirrors crashed on four cores. The longest lag was 4.3 s for 64 in Go, in two crashes beside 3,000 waiters, and 2.8 s for 8 in Node, in one beside 1,500.
- **A restart's genesis** is refused after any changed digit, and if it is another chain's. Its keys' proofs are not checked again, even if someone put the file there by hand, but `--chain` pins them.

## Against the old code, in turn
**Clients are back in about half the time, but both aims are missed.** `experiments/returns/run.py bin` ran 001d6146 and the new code alternately on 32 cores. No answer was wrong, and no delivery was missed.
The new code also has all other changes of that day, among them X25519 and [first copies first](first-copies-first.md).

| run | the host took | half of the mirrors on time, s | every waiter on time, s | the slowest real client's lag, s | reads lost, millions |
| --- | --- | --- | --- | --- | --- |
| old | 10.0% | 4.0 | 21.3 | 24.5 | 5.7 |
| new | 7.6% | 1.6 | **8.9** | 7.6 | 3.4 |
| old | 2.2% | 2.3 | 11.5 | 12.7 | 4.6 |
| new | 1.9% | 1.0 | **3.8** | 5.2 | 1.1 |
| old | 1.0% | 2.3 | 11.7 | 12.4 | 3.9 |
| new | 1.9% | 0.9 | **5.8** | 5.0 | 1.7 |

From half of the mirrors until every waiter took 7.3, 2.7 and 4.9 s, so the run on a busy host is still beyond the 5 s of P32. In the five healthy rounds of the quiet runs, the slowest waiter took 96 to 253 ms against 170 to 329, but read p99 was 311 to 2,490 ms against 426 to 811 (leaving out one round whose reads met the crash).

**Reads are lost after the waiters are back.** In the two quiet runs, the first round to lose over 1% of its reads was due 10 and 8 s after the crash, and every later one did too. Clients then make their other 280,000 handshakes, and the backlog of reads never shrinks.
Spreading those over a minute lost 0.9 million, in one run of other code, but left a crowd open to [RJ1](bugs/RJ1-one-good-mirror-after-a-crash.md) for that long. We chose the promise. Losing none probably needs spare cores, or a way back without handshakes (argued).

Two changes to a mirror's queue of hellos compile, but **were never run.** In `experiments/returns`, `patient.patch` sheds a hello after 4 to 4.8 s, since the last of a crowd are now shed at about their turn (calculated).
`newest.patch` gives every other turn to the newest network, which would let in readers that wait only 250 ms. It would also serve a search's surplus hellos before they are taken back.

## What failed
- **Taking hellos back at a first start.** Distant clients had paid for them already, and `far-crowd-starts` cost 8.7 handshakes where 8.5 are allowed. A real client's first hearing needs them all anyway.
- **Giving a stream its round trip from its head** did nothing by itself, since the client's patience had run out before.
- **Hanging up from the feed's own step** raced with the stream's leaving its line, which then dialled again.
- **Using the new rules on leases too** failed `far-and-one-hangs`, where a round came 5.11 s after a NAT's rebinding. The trace suggests two rebindings within 2 s, which the old rules fail as well, for about one seed in six.
  Dialling sooner cost 0.16 handshakes where 0.05 are allowed. So leases keep their rules, and that weakness.
- **A profile of the return found nothing large.** On four overloaded cores, TLS took 36%, the collectors 7% and accepting 3.5%.

## Streams while no connection can be opened
With every dial failing, a Go client lost its stream in two ways. Reads borrowed its connection, and the failed dial for another ended its turn: that is mended.
Or a block's first round came over 3 s late in the middle of a request, and its seal had to be read again on a second connection. That remains, and so does the renewal of a stream that is behind.
