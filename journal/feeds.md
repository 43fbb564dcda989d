# Feeds: one machine for following, on streams and on leases

All figures are from `lab/storm`, with 400 simulated clients and seed 1 unless it says otherwise. *Guided* mirrors are the guide's 24 for 40,000 clients. *Crowded* ones are eight for all of them,
and *full* ones are those eight with 18,000 places each, where the others have 60,000. The default has since become 38,000, with which every limit holds too. The simulation has no seals, no loss on TCP and no limit on the clients' cores. Its reads are a rough model, and its hearing only holds the first round back.

## The problem

Since [G8](bugs/G8-two-streams.md) a client held a stream from every mirror, but [its rules](following.md) were still those of two streams, with roles that changed, scores, an alarm and a budget for reads. It dialled a mirror that held rounds back
again and again. When all mirrors came back, a crowd's first handshakes queued behind its later ones ([R12](bugs/R12-crowd-collapses.md)). And it had no place for datagrams.

## What was built

`internal/feeds`, whose rules are in [the specification](../docs/SPEC.md#following-the-beacon).

| guided, unless named | before | now |
| --- | --- | --- |
| one mirror dies: the longest lag | 0.23 s | 0.09 s |
| 39 of 47 hold rounds back: dials for each client in two minutes | 323 | 39 |
| the same: the longest lag | 0.32 s | 0.44 s |
| two are always 3 s late: dials in 40 minutes | 276 | 2 |
| a crowd starts at full mirrors: the longest wait for a first round | 3.2 s | 1.8 s |
| a halt of a minute: dials | 0.2 | 2 |

The lags follow from the mirrors' 55 ms for each rank, and not from the machine.

**It is not as small as planned.** The design had six rules, with one pause that doubles. Roles, the wall clock and the rules for reads are gone, but the search stayed, because tests with unchanged limits called for each of these:

| rule | what it gained by itself, when it was added |
| --- | --- |
| No hurry for a second feed | A crowd's start at crowded mirrors took 1.9 s, and not 3.9 s. The price is about 6 s with one feed after all mirrors have restarted. Spreading the joins over 20 s, and not 8.5 s, gained nothing. |
| With no feed, a search passes over mirrors that have refused since the round was due | When all crowded mirrors crashed for 1 s, the lag fell from 5.3 to 3.3 s. Later rules brought it back to 4.8 s, which is 3.8 s after their return. |
| Joining waits while a dial is under way | A crowd that also reads was on time at crowded mirrors after 11.7 s, and not 15.4 s. |
| Ranks close up over feeds that are lost or behind | With fixed ranks, full mirrors cut all good feeds of a client whose first three had failed. Beside 39 that hang, clients were late to the end of the run, and then for 25 s. |
| Among full mirrors the oldest stream has rank 0, and a client with no good feed tries them faster | A client that regained a mirror held two places of rank 0. With 1.8 places for each client, the lag for three seeds fell from 2.7 to 6.5 s to 0.3 to 1.1 s. Six smaller changes had only moved the failure between seeds. |
| Later ranks ask for few events once a mirror has been full | Three faults in turn at full mirrors cost 0.14 s, and not 0.67 s. |
| A search spares mirrors that have been full twice | Three late rounds at full mirrors cost 8.8 dials, and not 16.9. |
| A first request is for three events | Two could end within the second that shows a buffer, so the next request hung. Behind such proxies that cost 13.5 dials, and three cost 9.6. |
| A search renews streams that are behind or unproven | `TestWatchHasNoGaps`, in which requests get stuck, failed about one run in ten without it. |

## One handshake before the first round

A client with no feed dials one mirror, and another only if that is slow or refuses. It needs no more while it is [on time](clients-hearing.md), as after a short outage of all mirrors.
**A new or late client cannot do with one.** A single mirror may hold retired keys, so its hearing must ask all, and their connections then go to the streams. A crowd that starts so has its first round within 4.2 s at guided mirrors.
At crowded ones it takes 16 s, since 320,000 handshakes are 14 s of their cores.

## A lease from every mirror, or from two

The other form holds two leases, and takes them from all once a round is 250 ms overdue. It is a patch, `experiments/twoleases/two.patch`. Here a million clients have 24 mirrors of one core each.
A copy costs 3 µs and an ask 6 µs, as measured with AF_XDP. The figures are from just before the last changes to the rules.

| | every mirror | three | two |
| --- | --- | --- | --- |
| health: the mirrors' cores | 15.1 | 7.6 | **6.2** |
| health: lag p99 | 0.19 s | 0.19 s | 0.20 s |
| one holds rounds back: the longest lag | 0.38 s | 0.36 s | 0.33 s |
| rounds are 2.5 s late: the longest wait | **4.7 s** | 5.1 s | 5.4 s |
| seven hold rounds back: the longest wait | **3.1 s** | 6.6 s | 8.8 s |
| all crash for 1 s: the longest lag | **1.9 s** | 4.4 s | 3.2 s |
| two minutes with a halt of one: cores ÷ those in health | **0.97** | 1.6 | 1.9 |
| 40,000 clients, 1% loss, one mirror hangs: the longest lag | 0.08 s | 0.09 s | 0.32 s |

**Every mirror won,** since only that form keeps the promised 5 s. Holding two saves 59% of the cores while nothing is wrong. But one late round sets off six million asks, just when that round needs the cores,
and the mirrors must then carry eight leases each anyway. The price is that a million need AF_XDP to fit into 16 cores. At the 9 µs of `sendmmsg`, eight leases overload 24 cores (lag p99 0.69 s), and two still miss 250 ms (0.57 s).

At the million, one bad mirror adds 0.15 s to the longest lag, which is all that is allowed. A halt's backlog lags by 2.1 s.

## Wrong guesses

- **That a silent lease should be asked for at once.** After a crash that is 16 million asks, with the cookies. Asking later places a second apart once the round has come gives a lag of 1.8 s, where 250 ms apart gives 4.4 s.
- **That a client with one sound lease should ask whenever a round is overdue.** When seven mirrors held rounds back, the million then drowned the eighth, and waited 34 s. It now asks only if that lease's copy is later than its last.
- **That eight leases cover a NAT.** A rebinding ends all at once, and the client notices after 2.75 s. So its next round is about 0.9 s late, or 2.8 s at the end of a halt. Beside a round that is 2.5 s late, the gap can pass 5 s.
  The simulation judges the rounds of the 8 s after a rebinding apart, and only by a lag of 5 s.
- **That the limits on dials could return to those of two streams.** A dead mirror is tried every 16 s, or it would never be found again. Those dials cost no mirror anything, so the tests now also limit the handshakes that are *signed*, in every scenario.

## What is left

A rank changes only with a stream's next request, so a dead first mirror costs 55 ms for up to a minute ([CK2](bugs/CK2-bad-mirror-keeps-its-rank.md)). The old roles changed within three rounds, at the price of short requests.

## What a false copy costs

A false copy costs a client one pairing. A mirror's stream and lease may each cause one in a period, on average.

## The ten rules

These are the rules by which the shipped clients follow the beacon, so that a crowd of them cannot overload the mirrors. No verifier needs them, so [the specification](../docs/SPEC.md#following-the-beacon) has only their outline.
The times are for a period of 2 s, and [the transcripts](../docs/vectors/README.md) in `clients/feeds.json` are exact.

To *dial* a mirror is to open a stream from it. A *pinned* mirror is one that the client's user has chosen to trust, and
a [hearing](../docs/SPEC.md#hearings) compares what the mirrors hold.

1. **Feeds.** Keep a *feed* from every listed mirror, which is a compact stream or a lease ([section 14](../docs/SPEC.md#14-datagram-leases)). Take each round from the first copy that verifies. Shuffle the list once, with a pinned mirror first.

   A feed's *rank* is its place there, less the feeds before it that are lost or behind, and the dials that it has overtaken. A stream that brings three new rounds in a row takes the first place after any pinned one. Among full mirrors (rule 4), older streams come first.
2. **Streams.** Ask a stream for three events at a time until it keeps up, and then for 16 to 30. Give it up if it lies, is silent for 2.75 s, or repeats itself in a long request while it lacks a round.

   The TypeScript client opens an endless stream instead, with `seals=true`, unless the mirror answers 400. It keeps that while it repeats itself, until it lacks the rounds of 90 s.
   After each 16 to 30 events, it replaces one that should gain or lose rank 0, if another is sound and no mirror is full.

   If a head does not come, or an endless stream falls silent after its first burst, use `count=1` until an answer shows that nothing buffers. A mirror's first dial gets 12 s, and later ones 2.5 s. The limits grow with the time that its last dial took.
3. With no feed, *hurry*: dial one mirror, and the next when that refuses or has taken about 600 ms, with at most three under way. Once one has answered, *join* the others at random within 5 to 13.5 s,
   or 10 s later while a dial is under way. A connection that a hearing has left is used at once.

   An *outage* is the loss of all streams after a round. A mirror that was down gets three times as long before the next is dialled. At the next round, hang up on the other handshakes, unless a read or a hearing needs them, and at most once in 16 s.
   Then join one mirror at a time, beginning 1.5 s sooner than at a start. After each dial, wait about twelve times as long as it took beyond that mirror's quickest, or 8.5 s if that is less. This puts no mirror off by over 11.5 s.
4. Join a lost mirror again after about 2 s, and double that up to 16 s. In a hurry, wait an eighth as long. A mirror that soon cuts a stream of rank 2 or more is *full*, and its pause grows eightfold, up to 5 minutes.
5. When a round is 500 ms overdue, or 2 s with no feed, *search*: dial every mirror that has no feed, and again every 3.5 s. A mirror that has refused since the round was due, or cut its stream while that was overdue, has its 3.5 s from then. One that had no stream at the last round, and has not been dialled since, never has more than the 500 ms. Open anew each stream that is behind or has shown nothing. A mirror that has been full twice may wait 2.1 s longer.
6. A request can be stuck though its mirror is well. So read the overdue round once from the mirror of the last sound stream, and from the best two after 6 s without a round.
   Beside an endless stream, read it again after each 16 to 30 repeats. If no round has come at all, read a due one after the first three too.
7. **Leases.** Take a lease wherever one is offered, and close the stream after three copies have come by datagram, unless a hearing needs it. Renew all leases together within 20 s. After seven asks in vain beside a stream, wait ten minutes.
8. Ask again for a lease that is silent for 2.75 s, later places later, with pauses that double from 250 ms to 16 s, or to 2 s while a round is overdue. Dial too after seven asks in vain, or after two while one is.

   With at most two sound feeds, ask once a round is 250 ms overdue. Fetch skipped rounds from the mirrors that gave a later one, in waves of one, one, two and all, 250 ms apart. If two fetches by datagram go unanswered, read the whole gap over HTTP.
9. **Reads.** A caller's read goes out in such waves too, unless a feed has given its round or is about to. A repeat is never a mirror's answer to a read. The TypeScript client takes no leases, and has [rules of its own](../js/README.md#read-rounds) for reads.
10. The Go client does not count the time for which its own process is stopped or waits for a core.

If a mirror has said that it stops, and the next round is then 0.1 s late, the Go client asks two such mirrors for a lease.
