# One fetcher, which measures its link

Members and mirrors each had their own code for filling holes in history, and the members' copy never finished on a slow link.
Now members, mirrors and `restore` share one fetcher, which keeps as many bytes in flight as have lately arrived in three seconds.
The price is memory while a long past is fetched over a fast link, and a bulk route that caches may not keep.

[The results](results/fetching.md) have the figures of the finished code. Those here say how we got there.

## The problem
`member/backfill` and `mirror/download` both found holes, ranked them, asked more and more sources, and checked the answers.
They had drifted apart: a mirror refused a seal that contradicted its neighbour, and a member stored it. An attack from outside found two more flaws.

- **A member on a slow link never finished.** It kept four requests of 128 KB open, and gave each one second. When answers took longer,
  it asked others for the same records and threw the late answers away. At 2 Mbit/s it received nine times what it stored.
- **A file that took writes and failed every read was fetched for ever:** 500 MB in 80 s, for a file of 4 MB.

Measuring showed a third. A mirror fetched in steps, which shrank whenever one took over 0.75 s. With round trips of 300 ms every step took
that long, so it used 4% of a link of 100 Mbit/s.

## One machine, and one route
We kept the members' state machine, because it is simulated against 39 liars, and made a server one more kind of source. All that the rules
know of the difference is the size of an answer, how many requests may be open, and how long a liar rests. The form of an answer and its
checks moved to package `history`, so there is one check of a seal. The claims of past blocks are one more part there.

Members already asked "give me the newest run that you hold in this range, or say where your hole begins". Over HTTP that one question
does the work of five routes. It replaces the list of holdings, since one refusal covers a hole of any size. An empty range asks how far a server
reaches, and with `wait` it is the long poll for the next opening, which costs eight bytes more. Two things got worse. The answer depends on what
the server holds, so caches may not keep it. And it is rendered whole, up to 1 MiB, where seals and openings used to be rendered as the reader took them.

The merge saved little code: about 120 lines, where a trial had saved 490. The trial had no window, no claims, and could not say what is lost.

## How much to ask for
| option | verdict |
| --- | --- |
| a longer timeout | With 4 s the reproduction passed at 2 Mbit/s, but that only moves the collapse to a slower link. |
| a window for each source alone | Rejected by calculation. The least request is one epoch's shares, and 119 of those are three minutes at 1 Mbit/s. |
| one common window alone | Rejected by reasoning. A silent server would be handed as much of it as a good one. |
| **both, sized by what arrived while the last answer was on its way** | Chosen. |

A window is what arrives in one *horizon*. An answer that took longer sets it, and a quicker one lets it grow by the answer's own size, so
that a burst cannot flatter it. Only answers that verify count. A late request stops counting against the common window, so colluders cannot fill
that. It still counts against its source, and its answer is still welcome. When requests go late, patience grows until an answer comes.

**Our wrong guess was a horizon of one second,** as three round trips of 300 ms. It passed a model of the link at nearly every rate. But TCP starts slowly,
so one large answer can need five round trips however idle the link is. Every such answer then shrinks the window, until two requests are left. Once
the model limited each connection, a member used 2% of 100 Mbit/s. With three seconds it used 89%, and on real TCP a mirror went from 70% to 80%.

We also tried a window that grows fourfold in a round trip. It gained nothing that we could measure at 1 Gbit/s, so it doubles.

**A test that we loosened, and should not have.** One test lets 39 colluders slow the past by at most half, on a link without limit. The new fetcher was
sixteen times as quick there, so a few seconds of waiting for silent peers broke the ratio. We gave the test a link of 100 Mbit/s, and a review showed that it
could then no longer fail. It is back as it was, and the fetcher changed:

| a request is late early if | with silent colluders, against 0.7 s | verdict |
| --- | --- | --- |
| never | 3 s or more | |
| nothing at all has arrived for a while | 1.75 s | It also fetched up to 14% twice, when answers moved in step. |
| nothing else is left to ask for | 4.65 s | Silent peers held all the places for seals. |
| **its source has never given anything** | 1.3 s | Chosen. |

That is the test's seed. Of six others, three took longer than twice, and the worst 3.45 s. A colluder that answers once and then falls silent
still costs about four seconds at the end. Such costs are fixed, and do not grow with the past.

**A mistake that measuring found.** A source is asked from the newest record down, and at first any failure moved that sweep on. A busy server turns some requests
away, so those holes stayed until the whole past was fetched. One round came after 25 s, and on an old chain it would have taken hours. Now only a denial or a lie moves the sweep on.
A repair also waited up to 1.8 s at the server behind its own mirror's bulk reads, so one small record now has another queue. Twenty repairs in the midst of fetching then took 30 to 74 ms.

## Urgent questions
These ignore the window. They go to more sources after 400 ms and the time that the answers need on our link, which a member takes from
`uplink-mbit` until slow answers say otherwise. So a member that returns over 1 Mbit/s asks for each record once. A request to a source that has
already failed holds up none to another, or colluders who claim false heights could keep one open at all times.

## A file that stays unreadable
The store reads a repair back past the cache, and shows the records only if that works. Otherwise they stay a hole, which raises an alert.
A pause that doubles up to some limit would cost more than ten times the file in the end. So the pause starts at 5 s and grows tenfold without
limit, which is nine fetches in five years. That is not the only way back: the scrub finds records that have become readable, and a restart begins afresh.

## What nobody has
Each source's denials are kept, but only for records that are still missing. What every source that answers has denied is *lost*, and `status` names it.
Silent and lying sources are left out, since one colluder could otherwise keep a loss from being named.

## The flaky test
`TestNothingThatALiarSaysIsStored/changed_commitments` failed in 49 of 350 runs. By reading, commitments came by two routes, alone and with the shares.
When the shares won the race, the liar was never asked. Each part now comes one way, and the test passed 350 runs of 350 on two cores.
