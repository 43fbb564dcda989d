# One line for each server in the Go client

## The problem

A request could wait in six places: the pool's queue for a connection, its turns for handshakes, the queue of a burst, a joint request, a stream's check in a halt, and the line for look-ups of draws.
There were four kinds of connection, and two budgets that all servers shared. A shared budget lets bad servers spend what a good one needs, so each had exceptions, and those had bugs
([E5](bugs/E5-watch-stalls-after-a-halt.md), [R15](bugs/R15-owed-handshake-wasted.md), [AC1](bugs/AC1-feigned-backlog.md)). The client also had to take compact copies, leases and tiles.

## What was built

**Every request waits in its server's line** (`client/line.go`), whether it is a read, a stream or a hearing's question. There is one kind of connection. The kind of request says only where it stands, and how soon it is worth a handshake.
**A read goes out in waves** of one, one, two and all (`client/ask.go`). Nothing is shared between servers, so no server can spend another's allowance.

| rule | what it replaces, or gains by itself |
| --- | --- |
| Requests for one thing that have not been sent yet are one request. | The joint requests, and the streams' checks. A burst of one round, or of one block's seal, now costs a few requests. |
| A stream gives its connection back between two requests. | The checks in a halt, and the handing over of connections between hearings, reads and streams. |
| A server that closes connections is dialled once a second. | The budget for handshakes, with its debts and its owed handshakes. |
| A server that has failed 16 reads in a row gets one retry a second. | The budget for retries, with its reserve, and the table of setbacks. |
| A client that has had a round waits for two silent servers until 2.5 s. | Nothing. This old rule had to stay: plain waves would give eight slow mirrors eight times the load. |

**A copy is opened with the seal in hand.** A stream fetches the seals for its next request before it makes that, and requests have random lengths. A lease asks by datagram, one to two blocks ahead at a place that each client picks.
Each rank begins a round later, so one mirror is enough. The half of the pairing that needs only V is about a third of the check, and is done between rounds.

**A tile is read** by a watch that is behind, and when more than eight rounds of one tile are asked for within 5 s. Counting without that window had a reader of one old round every 2 s fetch tiles for nothing.

## How many handshakes come before a round

| case | handshakes |
| --- | --- |
| A client that is on time loses all its mirrors. | It needs one, and begins three at most. |
| It is on leases, and all mirrors restart. | It needs none, if they are back within about 4 s. |
| It starts, or is late after a long outage. | One with each mirror, which its streams then use. It used to make two. |

The last row cannot be one. A late client must give every mirror its say, or a thief of retired keys who runs the first could forge a round. It waits for a majority, or 0.75 s beside a pinned mirror.

## Measured

A devnet had 4 members, blocks of 8 rounds, and six TLS mirrors for each crowd. Each crowd was 300 clients in one process on one core, and those on streams each read every 1.5 s.
The three ran side by side, once, and their 18 mirrors shared one core. These are the slowest client's lags.

| | before | streams | leases, with no reads |
| --- | --- | --- | --- |
| one mirror is killed and two are paused | 0.8 s | 0.6 s | 0.2 s |
| all are killed, and started 1 s later | 14.3 s | 9.2 s | 3.6 s |
| a halt of 25 s: on time again after | not within 30 s | 13 s | 11 s |
| p99 of the reads that succeeded | 27.9 s | 7.7 s | |
| connections in health | 2,264 | 2,117 | 0 |

So a crowd that shares a core is still late after a fault, and the profile says why: about two thirds of its time is pairings, since each client checks every round, and this toy chain has a certificate for every second round.
In an earlier run with 400 clients, whose 12 mirrors had two cores, the restart cost 1.9 s on streams and 2.7 s on leases. Neither crowd was on time 20 s after the halt.

The final code had one more run of 300 clients, with two cores for the mirrors. The first fault cost streams 1.1 s, where health had up to 0.9 s. The restart cost 5.2 s on streams and 2.0 s on leases.
After the halt they were on time in 20 s and 11 s. In the halt the clients on leases held no connection, and used a sixth of their usual CPU. Those on streams held as many as in health.

## What failed

- **It saved no code.** The files that queue and ask are a quarter shorter, and leases and tiles added 400 lines. The aim was 2,400 lines, and there are 4,650.
  Hearings, lineages and seals are a third of that, and were not touched. Nearly every other rule is held by a test of a real attack or collapse.
- Dropping the loan of a stream's connection would be simpler. But each client that reads would then hold two places at every mirror for as long as a halt lasts.
- One allowance of failed pairings for a mirror's stream and lease together let forged datagrams starve the stream that should have replaced them. Each now has its own.
- A seal that came by datagram was first noted in its mirror's name, and so counted as a confirmation that anybody on the path could forge. It is now nobody's.
- A client renews its hearing all through a halt, so that the end waits for none. On leases that cost a handshake with every mirror in each block. Such a client now holds one hearing, when the halt is over.

## What is left

- A copy has no certificate. So a client that holds a seal which a resume has since replaced keeps its certificates for that block, until it reads one of those rounds. The values are the same.
- Overdue rounds that come by feed are checked one by one, where a batch would take a third of the time.
- A read by a client on leases needs a handshake, and in a halt one with every mirror.
