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
