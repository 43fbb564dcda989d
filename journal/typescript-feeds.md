# The TypeScript client on feeds and tiles

## The problem

Each mirror sent the client 1,700 B a round, of which 48 were news. Its timers ran on while a caller kept the thread, so a busy program dropped good streams. And 1,000 reads took 7 s.

## Following

`feeds.ts` is a port of `internal/feeds`, held to it by the shared transcripts. What `fetch` forces on the driver is [as before](typescript-streams.md). These choices are new:

| choice | why, and what else was possible |
| --- | --- |
| A copy and its seal make the round's document, which gets the ordinary check. | Checking only the opening would spare some hashing, and be a second way for a round to pass. |
| The head event is ignored. | It proves nothing. Each stream still puts the hearing's question between two requests, and that brings pins. So no rule of [the hearing](clients-hearing.md) changed. |
| The next seal is fetched between two requests, after a random pause of up to 300 ms. | The requests' random lengths spread a crowd over rounds, but each ends at the very peak of one. |
| The machine's clock counts at most 100 ms between two beats of 50 ms. | One timer for the next deadline cannot do that. After a pause it fires before the sockets are read. |
| A stream fails if it repeats itself more than twice a period, counted from its request. | Without that, a flood got 566 pieces read where the test allows 300. Counting from the request lets repeats come in a bunch after a pause. |

**A copy says less than a round did,** and two old defences relied on the rest. A round with another certificate made the client fetch its mirror's seal again. That found a forged seal in hand, and one that a resume had replaced.
Now a copy that fails has that effect, which covers forgeries. After a resume the opening is the same, so nothing fails. So once pins or the next seal show a second seal of a block, its rounds are read whole.
And while the next seal is lacking, as it is in a stall, each request has one event, so that the client looks for it before every round. A round that arrives between the resume and that look still has the earlier certificate. Its value is the same.

With four real mirrors over TLS, these were the worst lags in Node, Chromium and Firefox together, in one run of `npm run bench:faults`. No read failed, and the slowest took 276 ms.

| the mirror of rank 0 | is well | dies | hangs | lies | holds back | restarts, as all do in turn |
| --- | --- | --- | --- | --- | --- | --- |
| worst lag in ms | 28 | 95 | 89 | 89 | 80 | 110 |

Behind a real nginx that buffered, and one that also compressed, Node's first round was 185 and 321 ms late, and the next 35 at most 84 ms.

## Reading

Calls of `get` that are made together, if there are at least eight, are sorted by tile. Only the rounds that were asked for are checked, in one batch with all tiles that came meanwhile. A `watch` from the past reads two tiles, and then eight at a time.

These are seconds for 1,000 rounds from `tallylab origin`, with 120 members and a new client each time. Every round was compared with the server's. [The entry on tiles](tiles.md) has the batch's part in them.

| rounds | last release, one run | now |
| --- | --- | --- |
| in a row, by `get` at once | 8.0 | 0.97, 0.99 and 1.12 |
| in a row, by `watch` | 8.9 | 1.15, 1.28 and 1.40 |
| one in ten | 16.2 | 1.74, 1.75 and 1.90 |
| each in a tile of its own | 22.7 | 9.9 and 10.7 |

The aim of 0.5 s was missed. Decoding the points takes 0.3 s, the sums about 0.2, and the tiles' signatures 0.1. Scattered rounds are held up by one signature for each tile, of 8 ms. Batching those might save half, and was not tried.

A tile is only a short cut. A good mirror may be of the last release, or have a hole elsewhere in the tile, so a refusal is no fault, and the rounds are then read singly.
The first draft gave a tile up 900 ms after any refusal. One mirror that was catching up could then cost a burst the good tiles that it was just checking, so that wait now lasts while the client is checking.
A cache of tiles would also speed up a loop that awaits each `get`. It was left out, since `watch` does that job, and a cache would check 120 openings for a caller who may want nine.

Reads go in waves of one, one, two and all, as in Go. The credit and the patience stayed, though Go's client has none. They bound what a crowd adds to slow mirrors, and `fetch` gives no control of handshakes with which to do that otherwise.

## The size

The aim was 2,100 lines, from 3,252, and it was missed: the client has grown to 3,500. The machine lost about 100 lines, and tiles and copies added more. The hearing alone takes 890, the public calls 560, and HTTP with its events 300.
Each rule for reads has a test of its own, so none was cut to meet a number.

## The embedded view

`/live` serves the same file as `/`, without `frame-ancestors`. A second, smaller page would have been a second built file to commit and compare. But a proxy may normalise a path, so that the server sees `/live` where the browser does not.
So the page does not rely on its address: in any frame it removes everything but the live view, and never starts the checker.
