# A client that follows two streams: which rules it needs

*Two streams later proved too few. [G8](bugs/G8-two-streams.md) tells how a stream from every mirror replaced them, and which rules went.*

After a few late rounds, the long-polling clients of version 2 filled every mirror with idle connections, and some then had no round for 19 to 34 s.
Their successor keeps event streams from two mirrors, and its rules are a small machine, `internal/follow`, which was shaped in a simulation of crowds.
The collapse is gone, but a client needs more places at the mirrors, and faults that meet a very late round can still make it wait over 5 s.

**Every figure on this page is simulated,** unless it says otherwise. [The specification](../docs/SPEC.md#following-the-beacon) lists the rules,
and [the results](results/storms.md) have the runs of real processes.

## The simulation
`lab/storm` has 8 mirrors with 16 cores between them, and 18,000 places for connections at each. Handshakes cost 0.5 ms, requests 15 µs and writes 11 µs,
as in [the guide](../docs/OPERATING.md#a-mirrors-cores-and-memory). Most figures are the worst of four seeds with 2,000 clients, and the mirrors are shrunk so that the load is that of 40,000.
A real crowd has twenty times as many chances of bad luck. A client's *wait* is the longest time between two of its rounds, which is 2 s in health and 4.5 s when a round is 2.5 s late.
Its *lag* runs from when honest mirrors get a round.

The model leaves out packet loss, the kernel's queue of new connections, TLS resumption, seals, lineages and the time to verify. Writes always go before handshakes.
Reads need connections and cores only in the scenarios of [their own section](#reads-that-need-connections).

The clients of version 2 are a model, in `experiments/longpolls`. **At first that model did not collapse.** It lacked the rule by which a full mirror takes a place from
the network that holds the most. With that rule, and 16 networks of uneven size, clients of the large networks lose their connections to those that others open in vain.
The number of late rounds then sets the wait: 3 give 19 to 23 s, and 6 give 60 s. Three were chosen because they match what was measured, so the match is no proof of the model.
On ten real mirrors, the old clients did not collapse after late rounds.

## Old against new
The first form of the new rules judged lateness by the wall clock, and began to try other mirrors after 6 to 14 s. Figures in bold miss their targets.

| scenario | measure | long polls | two streams, at first | now | target |
| --- | --- | --- | --- | --- | --- |
| three late rounds, and then a mirror dies | wait | 19.5 s | 4.5 s | 4.5 s | under 5 s |
| a round is 2.5 s late | handshakes for each client | 1.5 | 0 | 0 | almost none |
| a round is 3 s late | the same | | | **2** | almost none |
| every round is 1.5 s late, for a minute | the same | | | **7** | almost none |
| the crowd starts within 2 s | all are on time after | 64 s | 3.4 s | 3.4 s | 15 s |
| one mirror dies, hangs or holds rounds back | worst lag, which is 0.07 s in health | 0.08 to 0.29 s | 0.23 s | 0.23 s | 0.25 s more |
| clocks are up to 10 s wrong, and a mirror hangs | wait | 48 s | 2.2 s | 2.2 s | under 5 s |
| two mirrors hang | wait | 3.0 s | 3.7 s | 3.7 s | under 5 s |
| two mirrors hold rounds back | wait | 3.0 s | 13.8 s | 4.9 s | under 5 s |
| three of the eight do | wait | | | **5.7 s** | under 5 s |
| all restart in turn, each ending its streams over 4 s | worst lag | | | 0.23 s | 0.25 s more |
| all are killed in turn | worst lag | 0.60 s | 0.73 s | **0.74 s** | 0.25 s more |
| all certificates expire for ten minutes, and a mirror dies | worst lag | | | 0.23 s | 0.25 s more |
| 39 of 47 mirrors turn hostile at once, in several ways | wait | 17 s | 43 s | 7.8 s | bounded |
| the same, with an honest mirror pinned | wait | | 2.3 s | 2.3 s | under 5 s |
| one of only 5 mirrors dies, which leaves too few places | wait | | 76 s | **6.9 s** | under 5 s |

Hours of random faults were played with 1,000 clients and 150 seeds each. These figures are for the machine at 1a23ab3.

| the hour | median wait | hours with a wait of 5.0 s or more | the worst |
| --- | --- | --- | --- |
| `random`: 8 mirrors, two faulty at a time, and runs of rounds that are 2.5 s late | 4.9 s | **71 of 150** | **7.2 s** |
| `rough`: 10 mirrors, any three faulty at a time, and rounds up to 2.5 s late | 4.8 s | **9 of 150** | **5.6 s** |

The first rules gave 7.1 s as the worst of 8 such hours, and the long polls 87 s as the worst of 3. In the cases that were traced, a late round met a faulty mirror
and a full one, which took the client's second stream away. With 22,500 places at each mirror, the worst of four hours was 5.1 s.

## A late beacon, or two liars?
Two mirrors that hold rounds back send just what honest ones send when the beacon is late. So a client that has waited for some time T must either dial or not, without knowing which case it is in.
If T is short, late rounds make the whole crowd dial. If it is long, two liars make their clients wait for T and a handshake. **No rule avoids both.**
We chose 4.6 s, which is the most that leaves room for a handshake within 5 s. For the same reason, a round that is 2.5 s late leaves half a second for all other trouble,
and three faults at that moment can use it up.

- **T counts from the last round's arrival.** It first counted from the earliest arrival so far. Real rounds that were 2.55 s late then set a real crowd off, since their usual lag was added.
- **The search makes two attempts at once,** since there is no time to find out that the third mirror is faulty too. With three of eight holding back, a tenth of the crowd does so
  within 100 ms, and the queue for handshakes causes the 5.7 s.
- **Lateness is measured against the spacing of earlier rounds.** A fast wall clock used to cause a handshake every minute, and a slow one let two liars hold a client for 14 minutes.
- **A question from a small part of the crowd** was not built. Clients cannot tell each other what they learn, so it would help only those that asked.

## What hostile mirrors can cost
A faulty mirror holds an attempt up for about 3 s, and among 47 mirrors a search makes seven at once. So 39 that hold rounds back or hang cost at most 21 s while one stream still
has heartbeats, and 18.7 s was seen. With no stream that works, a client makes three attempts at once, which gives 45 s, and 31.7 s was seen. The tests hold both bounds.
A mirror that stays just within every limit can stretch an attempt to 7 s, and those bounds grow with it, to about two and a half minutes (calculated).

An attack on the real Go client found more. These were mended:

- In a halt, each mirror that was tried replaced a stream, so hostile ones won both places by answering last. Now a mirror replaces another only if it brings a round during the search.
- The honest mirror that a search had found was pushed out by slower attempts, and the search was then used up. One wait lasted 5 minutes.
- A pinned mirror whose stream was cut had to wait for its turn, which hostile mirrors put off for 43 s.
- On a link with a round trip of 0.9 s, no attempt was ever done within 3 s, so no round ever came. The limit now grows. With the real Go client, the first round comes 10 s late there, and 32 s late at 1.6 s. Version 2's came 3 and 6 s late.

A review of the changed tests found one more. In `TestWatchHasNoGaps`, the one good server of three changes every 6 s, and an answer that began badly stays bad. The new client failed that test,
and its workload had then been made easier, which was a mistake. On the true workload, 19 of 165 runs had a round that was 5 to 50 s late. The client held a request that gave only heartbeats, at the very mirror
that would by then have answered a fresh one, and a search passes over mirrors that have a stream. Making requests short during a search left 4 of 240 runs late, because of requests from before the search.
Closing those too left none of 1,200, and the latest round was 2.9 s late. Keeping requests short while rounds came was wrong, since the backlog after a halt then took 1.4 s.
Simply closing the old request was wrong too, as a second attack showed. A client that waits for a distant round then closed both streams in a halt. Mirrors with quick heartbeats took
their places, which cost 37 s, and where no handshake succeeded it had no round for 570 s. So the stream now keeps its place while it dials again, and the last one is never given up.
The test has its old workload again. Its limit is the promised 5 s, where version 2's long polls met 1 s; the new client misses that in 30 runs of 100.
Short requests have a price. While rounds come 3 s apart, a client makes 71 requests for streams where it made 25. With a pinned mirror, 39 hostile ones and a halt, the worst lag rose from 4.9 to 8.2 s.

These remain. Pinning a mirror bounds them all:

- Liars who have regained both streams can make the client search again. One that gives the round in the same instant as the honest mirror may keep its place.
- Once a halt has used the search up, a client tries one mirror about every 40 s. If both of its mirrors turn hostile in the halt, it finds out at that pace.
  When 39 of 120 mirrors did so, 11% of clients lagged over 5 s after the halt, and some still had no round when the run ended, 208 s later.
- A mirror that ignores the second role wins the first, and the periodic change of mirror passes it over. With two such of ten, every client had one after two hours, and 12 to 24% had both.

## Reads that need connections
`lab/storm/overload.go` is a rough model of the drivers, in which every client also reads. **It showed that reads could bring the collapse back.** With a budget of two handshakes a second, slow mirrors
made reads open connections, which took the places of streams, and clients went 46 s without a round. A real crowd showed the same at its start. A client that waits for rounds
now opens three connections for reads, and then one in 4 s. These runs have 400 or 500 clients. The first column is from before the budget was eased from 5 s.

| scenario | 18,000 places: 3.6 for each client | 22,500 places: 4.5 for each |
| --- | --- | --- |
| one mirror dies | lag 0.36 s, and **some reads fail** | lag 0.22 s, and none fails |
| two die | **wait 58 s** | wait 3.0 s |
| the crowd starts within 2 s | on time after 9 s | after 10 s |
| all restart in turn | **lag 3.0 s, and reads fail** | **lag 0.8 s, and reads fail** (also from before) |
| three times the mirrors' capacity, for a minute | they serve 80% of it; **wait 34 s** | **72%; wait 10 s** |

So **the mirrors that survive need about four places for each client that reads.** With fewer than three, the largest network is locked out, since a full mirror shares places by network.
After the overload with enough places, rounds are on time within 9 s, but **some reads still fail 30 s later.** The budget is a trade: at 5 s the wait in the overload was 4.7 s,
but real reads then took up to 4.9 s after a death.

## Each rule, taken out in turn
`lab/storm/without.sh` builds the simulation without each of these. Its name for the rule is in brackets. The figures are for one seed, from before the mends of the attack above.

| rule | scenario | with it | without it |
| --- | --- | --- | --- |
| Keep a second stream (second-stream). | one-withholds | lag 0.22 s | 3.2 s |
| Only one stream asks to be written to first (roles). | health | lag 0.07 s | 0.10 s |
| A first that does not usually lead by 60 ms loses its role (role-change). | one-dawdles | 4.5% of rounds lag over 100 ms | 12.6% |
| Give up a stream that is silent for 3 s (silence). | two-hang | wait 3.7 s | 4.8 s |
| Give up one that lacks a round 1 s after another gave it (behind). | one-after-another | lag 0.23 s | 3.0 s |
| Search after 4.6 s with no round (search). | two-withhold | wait 4.8 s | no end |
| Search with two attempts at once (two-at-once). | three-of-16-withhold | wait 4.8 s | 7.2 s |
| Search when no round has been on time for about five periods (on-time). | two-creep | lag 4.7 s | grows without end |
| Slow the search once all mirrors have been tried (one-sweep). | halt | 9 handshakes | 46 |
| If a stream's head does not come in 1 s, ask for one event at a time (polling). | all-buffer | wait 7 s | 48 s |
| Leave 500 ms between handshakes (dial-gap). | crowd-starts | 2.2 handshakes | 3.8 |
| With no stream that works, have up to three attempts under way (parallel-dials). | start-among-hung | wait 4.2 s | 9.6 s |
| Leave a mirror that failed alone for about 2 s (pause). | all-restart | 16 handshakes | 24 |
| While a stream works, replace four at once, and then one in 10 s (no-hurry). | too-few-places | wait 4.8 s, 5 handshakes | 24 s, 37 |
| Reads pass over a mirror that has just failed one (read-pause). | one-refuses-reads | no read fails | 84,114 fail |
| Reads open few connections while rounds are awaited (read-budget). | overload | wait 12 s | 54 s |

**Tried, and left out.**

- *Return to a mirror that has come back.* Clients stay where they went, so mirrors that have stayed up for long fill up. Returning after 15 s or a minute
  made no wait clearly shorter, and cost up to 60% more handshakes. More places did help.
- *Keep reads at the first stream's mirror, or at the two streams' mirrors.* Neither changed the overload. Only the budget did.
- *Have a full mirror spare the second streams that it is about to write to.* The hours were no better, and the rolling restart was worse.
- *Obey `Retry-After`.* The pause of 2 s did as well, and a liar cannot stretch it.

**A wrong guess.** Replacing a lost stream in no hurry was first left out, since it shortened no wait. It became necessary once a full mirror gave a second stream's place to a newcomer.
The search made it safe, because that bounds the wait of a client whose one stream is a liar's.

## What the result needs from the mirrors
- **The newest hello first, and none older than 3 s.** With handshakes of 1.5 ms and three mirrors dead, a crowd that starts together was on time after 16 s.
  With hellos signed in order of arrival, it had not recovered after 90 s. Those figures are for the first rules.
- **A second stream's place goes to a newcomer.** Otherwise some clients hold two places while others have none, which was the 76 s.
- **Streams end gradually at a stop,** or the crowd queues for its handshakes.
