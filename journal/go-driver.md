# The Go client as a driver of the rules for two streams

The Go client of version 2 guessed from timers whether a mirror was dead, slow or only waiting for a late round, and a wrong guess opened connections.
It now runs [the machine that follows two streams](following.md), and has a pool of connections in which each stream owns one.
The price is that a first mirror which falls silent costs up to 200 ms where it cost 50, and that the package has grown by about 160 lines, though it was meant to shrink.

Figures are from the package's tests, with one client on a fake clock, unless they say otherwise. A *read* is any request but a stream's, and a *hedge* is asking another mirror because the first is slow.

## Many callers, one position
The machine follows from one round on, but callers may want any round. So streams serve only rounds that the client does not know to exist, starting at the oldest that somebody awaits.
The newest 16 rounds are kept, and a caller who is further behind reads what it lacks. A slow caller therefore needs no queue, and cannot hold a stream up.
We did not build a queue for each caller, since it would need a bound, and reads once it was full.

The wall clock only picks what to try first. A round that it calls overdue is read, and any other is awaited. If the clock is wrong, the other way follows.

Streams close a period and 3 s after the last waiter has gone. Closing them at once would cost two handshakes a round to a program that calls `Wait` in a loop.

## Seals and handovers
A stream's first request is for the lineage. That opens the connection, and compares one more mirror's lineage whenever the machine changes mirrors.
Before each request for events, the stream fetches the seals of up to two blocks, and asks for no more events than those cover. With one block, a whole crowd would ask again at each block's end.
If the seal does not exist yet, as in a halt, it asks for one event. The connection is then free when the round has come.

A first version let a read of the past push the present seal out of the cache. Both streams then asked for it on their own busy connections, and rounds came up to 2.8 s late.

## Connections: two designs
**A gate in the dialer of `http.Transport`,** as in version 2, was built first. Its weakness is that the transport has one line of waiting requests.
A stream that ended a request lost its connection to a waiting read, and had to dial again. With answers that took a second, and ten reads a second, one client made 52 to 65 handshakes in a minute.
A tighter budget for reads left 27 to 37, since the streams' handshakes were outside it. A limit on idle connections then closed those that a new client's streams were about to use.

**A pool of `http.ClientConn`** won. A stream takes a connection for good, which may be the one that fetched the genesis. Reads share the others. It is no shorter,
because it must itself retry on a connection that the server has just closed, and close idle ones, which it does after 30 s. Over HTTP/2 a stream still has a connection to itself, so closing it gets rid of a dead one.

## What reads still need
Each rule was taken out in turn.

| rule | with it | without it |
| --- | --- | --- |
| At most three handshakes are under way for a read. | a new client makes 4 handshakes, if each takes 2 s | 9 |
| After 3 s, a read may dial all the same. | one good mirror behind 39 that hang: under 5 s | the read fails |
| A read waits for a busy connection before it opens another. | a new client makes 4 | 6 |
| A turn outlasts its handshake by up to 200 ms. | 4 | 5 |
| For its first 6 s, a client does not hedge during a handshake with a mirror that it follows. | 4 | 5 |
| A mirror that loses a race during its handshake keeps its place, if the winner was slow too. | 4 | 5 |
| Reads pay the machine for their handshakes. | mirrors that close each connection get at most 130 in a minute | 609 |
| A new client doubles the mirrors that it asks every 250 ms. | six silent ones cost under a second | 1.5 s |
| A running client asks only two at a time. | if all are slow, a third gets none of 100 reads | 15 |
| While a stream works, one "not yet" is believed. | a late round causes no handshake | 1 |
| Otherwise a running client believes two, if its clock agrees. | late rounds leave a reader with 2 connections | 8 |
| A silent mirror holds up a plausible refusal for 900 ms. | under a second | 5 s |

Version 2 also learned how slow its mirrors were. We took that out, trusting the budget for retries, and had to put it back: the budget allows one hedge a second,
so a client that seldom reads made 20 requests for 10 reads at mirrors that were all slow. It now makes at most 12.

A client whose mirrors are all 300 ms away hedges every read, which spent that budget, and one bad mirror then failed up to a tenth of its reads. So the last five retries are kept for reads that have failed.
Reads also used to return after 2 s to a mirror that streamed well and left them unanswered, and 6% of them failed at 50 a second. They now stay with the other mirror, and none fail.

## Lineages
Asking every mirror for its lineage is what made a new client dear. A client whose first call waits for a round asks only the two that it follows, and the rest 5 to 15 minutes later.
One whose first call is a read may never make another, so it asks all at once, unless it was given a committee under 30 days old. A service that calls `Latest` before `Watch` pays for that.

That comparison waits for no turn, and neither does the look-up of a draw. With turns, three mirrors that hung could keep the honest one from being heard.

## On real processes
Twelve processes of `tallyglass watch` followed a devnet of 4 members and 3 mirrors, over plain HTTP on four cores, while `tallyglass get` ran again and again.
This is one run, at 3ab710b. No round was missed and no read failed. [The results](results/storms.md) have crowds.

| one mirror | deliveries | lag, p50 | the worst lag | the slowest `get` |
| --- | --- | --- | --- | --- |
| is well | 96 | 16 ms | 30 ms | 156 ms |
| is killed | 84 | 16 ms | 50 ms | 79 ms |
| starts again | 60 | 13 ms | 24 ms | 80 ms |
| is frozen | 84 | 16 ms | 135 ms | 811 ms |

## What is left
- **Size.** The package had 1,750 lines, and has about 1,910, besides the machine's 670. Streams replaced only the waiting. Reads still need all the rules above, and lineages, seals and draws were never the large part.
- A client that reads many times at once may open more than four connections. That spends its budget, so a read can wait some seconds for a further one.
- A hostile mirror can make a TLS handshake cost the client a fifth of a second of CPU, with a long chain of certificates. Only the budgets bound that.
- A program that passes its own HTTP client gets no pool, and so no limit on its reads' handshakes.
