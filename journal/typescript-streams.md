# Two streams through `fetch`

The TypeScript client guessed from timeouts whether a mirror was dead or the beacon late, and a new one made up to 25 handshakes when mirrors were slow.
It now drives [the same machine](following.md) as the Go client, and makes at most four.
The price is that a dead mirror costs about 100 ms more than before, that a silent one can cost `connect` 3 s, and that the code is longer.

[The results](results/typescript.md) have the figures under faults. This page says what `fetch` made hard, and why each remaining mechanism is there.

## What `fetch` hides
`fetch` shows nothing of its connections. It cannot open one without a request, cannot say when a handshake has ended, and opens another for any request that finds none free.

- **A dial is a request for the lineage.** The machine wants to hear that a handshake is done before it starts the one second in which a stream must speak.
  The answer to any request proves that, and this one also compares the mirror's lineage. It costs a round trip that Go does not need.
- **A request for events ends where the seals do.** The client holds the seals of the present block and the next. If the machine asks for more rounds than
  those cover, the driver sends several requests in turn. So no seal is ever fetched beside an open stream, which would take a second connection.
- **Node dials again after an abort.** Node 20 opens a new connection whenever it closes one for an aborted request, though no request needs it. So a watch
  that ends makes two handshakes, and so does giving up two streams. We found no way round that. It also made hedging dear: a request that was aborted
  during its handshake cost three in all, since the pool then chose the closed connection over an open one.

The first driver hedged `connect` after 250 ms, and let reads open connections as the machine's budget allowed. With handshakes of 1 s it made ten.
A slow handshake looks just like a silent mirror, so one of two promises had to go: "four handshakes", or "nine silent servers cost under a second".
We kept the first for `connect` and for clients that wait, because they come in crowds. A client that only reads keeps the second.

## Each mechanism of reads, taken out in turn
The client connects to 8 mirrors, watches, and reads five times a second. Handshakes are counted at the listeners, and take 1 s or 2 s. With everything in place there are 4.

| without | what happens |
| --- | --- |
| the limit of two reads at once | 8 and 13 handshakes |
| a patience that starts at 3 s and is learned, in place of a fixed 250 ms | 7 and 7 handshakes; when all mirrors are slow, reads go on asking a second |
| waves that grow, in place of one more mirror every 250 ms | nine silent servers cost a single read 2.25 s |
| the limit of 900 ms on waiting for silent servers after a plausible "not yet" | a read of a future round takes over a second |
| a second opinion on a plausible refusal | one mirror that is behind makes `latest` old, and one can hide a draw's claim |

We also built a limit that grew from two reads to six while reads kept waiting. No promise needed it, and idle connections are what fills mirrors, so it went.
A client at 100 ms from its mirror can therefore read about 20 rounds a second.

## What an attack then found
- **One mirror could keep a client patient for good,** by answering every read in 2.9 s, and the reads behind it queued without end. Patience now lasts 10 s at the start, and 30 s after two mirrors were slow.
  Two hostile mirrors that hold both streams can still do it. Asking a third and fourth sooner would stop them, but every client would then do so whenever all mirrors are overloaded, so we left it.
- **With a round trip of 0.9 s, a watcher never got a round.** Each dial was given up after 3 s, and took its connection and its seals with it. A dial's requests now go on after the machine has given up.
  In a rough model, the first round then comes 4 s late at that trip, and 13 s late at 1.6 s.
- **Reads of 64 old blocks pushed out the present seal,** and **a mirror could redirect its clients** to any address. The two newest seals now stay, and redirects are refused.
  At first we refused them with `redirect: "error"`. Node 20 then loses the abort signal to its garbage collector, and a program whose mirror hung did not exit. `"manual"` has no such flaw.

## Callers
- **Rounds that are due are read, and only the rest are streamed.** A stream that replays the past looks late to the machine, which would search every mirror for a better one.
- **Streams stay open for 2 s after a `wait`.** The page calls `wait` in a loop, and closing at once would cost two handshakes a round. A lone `wait` therefore delays a program's exit by 2 s.
- **A verified round corrects a slow clock,** since it cannot be in the future. Before a sleep of over 20 s the client reads the latest round for that purpose.
- **A wrong guess: that "not yet" for a round that is due is the mirror's fault.** With a fast clock every mirror was then rested for up to 3 s, and the first round was 880 ms late.
  A mirror is now blamed only if another has the round.

## The size
We expected the client to shrink, and it did not. Version 2 had 1,233 lines in `js/src/client`. The spare connection, the pacing and the order of servers are gone.
But reads kept their hedging, as the table explains, and the parser of streams, the shared waits and the driver are new. There are now about 1,350 lines, and the machine has about 400 more.
