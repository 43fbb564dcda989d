# Endless streams, which also bring seals

A stream can be [parked](parked-streams.md) only if its client never speaks again. But ours asked for at most 30 events, and between two requests they fetched a seal and put a hearing's question.
So those two had to move onto the stream. Figures are measured unless they are called calculated.

## What one watcher costs

    tallylab origin --history 100 &
    node js/test/delivery/traffic.js http://127.0.0.1:7401 MIRRORS 4

This is the TypeScript client in Node at 120 members, through the real API on loopback, over four minutes. The bytes are HTTP's, without TLS or TCP.

| | one mirror, before | after | eight mirrors, before | after |
| --- | --- | --- | --- | --- |
| requests a minute | 2.3 | **0** | 14.8 | **0** |
| bytes sent a minute | 700 | **0** | 4,703 | **0** |
| bytes received a minute | 11,425 | 8,461 | 48,297 | **67,686** |
| requests in the first 20 s | 7 | 4 | 54 | 42 |
| bytes received in them, with a genesis of about 210 KB | 227,641 | 227,553 | 309,466 | 403,486 |

The least for a minute is 30 openings and one seal, or 5.0 KB in binary (calculated). Text makes that 8.5.
**A client with eight mirrors receives 40% more,** since each sends every seal. A stream that brought only pins would mend that, but a keeper would then need two logs.

## The server

- **What is due follows from the store's head.** The first plan was a log in memory with a cursor for each stream. But a keeper must match a mirror's streams to its own log after that mirror has restarted.
  So a position is a round, a piece and a committee, and the pieces that follow a round are a function of its number.
- **Pieces go in the middle of a period.** In the round's own write they would cost no system call, but would make the peak five times as many bytes (calculated). As it is, 11 rounds of 30 are followed by a second write.
- **They wake streams as a new committee does,** through the broadcaster's news. A round's path is unchanged.
- **Two blocks ahead.** A round needs the next block's seal too, which shows whether a resume has replaced its own. Each further block would add 5 KB to every new stream.
- **A replaced seal is not sent again.** The next seal refutes it, and the client then reads that block's rounds whole, as it did before.

## Why hearings lose nothing

A question on a stream's connection did three things.

1. **It showed the server's pins** of the coming blocks. A seal holds its pin, and each stream now brings each seal a block or two before its rounds. One that differs from the client's is verified, so a second block of that height is a conflict as before.
   A pin was always timeless evidence, whether it came in an answer or in a seal. A server that withholds its seals could as well have given empty pins.
2. **It showed the server's lineage,** once a block. A committee's hash covers all before it, so a head that names a known one has nothing to teach. For any other the client asks that server, within one block, and again until it knows that committee.
3. **It stood for the server's answer in a hearing,** and each event kept it young. **That is given up.** A keeper repeats itself while its mirror is down, so a repeat shows nothing about the present.
   Nor does a head, which a server sends even if it may lack handovers. So nothing on an endless stream answers a hearing or names a committee to one.

A client that is on time never waited for a hearing, and needs only the first two. A late one now always asks by request. So the hearing's machine is unchanged, and takes a subset of the answers that it took before.

`lab/model` and `lab/sim` have no clients. The search in `internal/hearing` does reach this: two new worlds give every source a stream of seals and stale repeats, and 20,000 schedules of each get no forgery taken.
If a repeat may answer, the search finds one in both. The client's own tests play lying, silent, stale and withholding mirrors, resumes and handovers.

**The price is paid in a halt.** After a minute or two every watcher is late, and asks each mirror about once a minute, on a second connection. Before, that went on the stream's own.
A handover also costs a client one request beside a stream, at a random moment within a block.

## Following

- **A stream that repeats itself is kept for 90 s of rounds.** That outlasts a mirror's restart. Without a limit, one that a balancer had tied to a stuck machine would stay useless for good. A search still opens it anew when a round is overdue.
- **"The rank never changes" was not enough.** A first mirror that died or dawdled would have cost its clients 55 ms for ever. So a stream is replaced if it should gain or lose rank 0, at the moment when its request would have ended.
  Among full mirrors that would never stop, since ranks go by age there and a replaced stream is the youngest. So they are left alone. So is the last sound stream, whose handshake might fail.
- **Seals defeated the test for a proxy that buffers.** They fill its buffer, so the head came through, and the client never fell back to long polls. An endless stream that falls silent after its first burst now counts as buffered.
- **A mirror that sends no seals must not pass for one that has none.** The first version took a missing next seal as the mirror's word, and a test then got a replaced certificate. That word now counts only from a stream that has brought the round's own seal.
- A mirror of the first release answers 400, which costs one round trip, once.

## Why the Go client does not

Its twin was built, and is `experiments/endless/go-client.patch`. It makes no request once its streams are endless, but it lost.

The Go client lends a stream's connection to reads, between two requests, so that a crowd that reads in a halt opens no connection. An endless stream cannot be lent, and nobody knows whether a watcher will read.

| the twin | what its tests showed |
| --- | --- |
| keeps its endless streams when it begins to read | In a halt it opened 6 more connections to 6 mirrors, where it had opened none. Three tests failed. |
| goes back to short requests at its first read | That read cost a handshake at every mirror, even for a round that the client held. With a mirror that stalls handshakes, rounds were 200 ms late. Five other tests failed, two of them perhaps only because of their fake mirror. |

It also added about 200 lines and made none dead, since old mirrors and proxies still need short requests. A large crowd of Go clients uses leases, which need no connection at all.
So the Go client follows as before, and so does `lab/load`. If leases are ever dropped, take the patch up again for programs that only watch.
