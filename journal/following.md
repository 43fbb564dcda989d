# A client that follows two streams: which rules it needs

After a few late rounds, the long-polling clients of version 2 filled every mirror with idle connections, and some then had no round for 19 to 34 s.
Their successor keeps event streams from two mirrors, and its rules are a small machine, `internal/follow`, which was tried in a simulation of crowds.
In that simulation the collapse is gone, but a client needs two places at the mirrors, and it is slower than before to escape from two mirrors that both hold rounds back.

**Every figure on this page is simulated,** unless it says otherwise. No shipped client runs these rules yet.

## The simulation
`lab/storm` has 8 mirrors with 16 cores between them, and 18,000 places for connections at each. Handshakes cost 0.5 ms, requests 15 µs and writes 11 µs,
as in [the guide](../docs/OPERATING.md#a-mirrors-cores-and-memory). Most runs have 2,000 clients and seed 1, with the mirrors shrunk so that the load is that of 40,000.
A client's *wait* is the longest time between two of its rounds, which is 2 s in health and 4.5 s when a round is 2.5 s late. Its *lag* runs from when honest mirrors get a round.

The clients of version 2 are a model, `lab/storm/poller.go`. It makes 1.5 handshakes for a late round, where the real client made 1 in a test.

**At first the model did not collapse.** With 5, 6 or 8 mirrors, and up to 25 late rounds before a mirror died, nobody waited over 4.5 s. Mirrors filled up, but every client
still had its spare connection. The model lacked the rule by which a full mirror takes a place from the network that holds the most. With that rule, and 16 networks of
uneven size, clients of the large networks lose their connections to those that others open in vain. The number of late rounds then sets the wait: 3 give 19 to 23 s,
6 give 60 s, and none give no harm. Three were chosen for the scenario because they match what was measured, so the match is no proof of the model. The death is not even needed.

The model leaves out packet loss, the kernel's queue of new connections, TLS resumption, certificates, seals, lineages and the time to verify. Requests and writes always go
before handshakes, and a mirror is always idle when a round arrives. Reads have a fixed share of the cores and need no connections, so overload by reads was not tried.

## Old against new
The old clients meet the old mirrors here. The new ones meet mirrors that sign the newest hello first, refuse before they sign, and give idle places to newcomers.

| scenario | measure | long polls | two streams | target |
| --- | --- | --- | --- | --- |
| three late rounds, and then a mirror dies | wait | 19.5 s | 4.5 s | under 5 s |
| one late round | handshakes for each client | 1.5 | 0 | almost none |
| the crowd starts within 2 s | all are on time after | 64 s | 3.4 s | 15 s |
| | handshakes for each client | 32 | 2.3 | 4 |
| one mirror dies, hangs or holds rounds back | worst lag, which is 0.07 s in health | 0.08 to 0.29 s | 0.23 s | 0.25 s more |
| clocks are up to 10 s wrong, and a mirror hangs | wait | 48 s | 2.2 s | under 5 s |
| two mirrors hang | wait | 3.0 s | 3.7 s | under 5 s |
| an hour of random faults; the worst of 3 and of 8 seeds | wait | 87 s | **7.1 s** | under 5 s |
| two mirrors hold rounds back | wait | 3.0 s | **13.8 s** | under 5 s |
| a rolling restart, with no warning to the streams | worst lag | 0.60 s | **0.73 s** | 0.25 s more |
| 39 of 47 mirrors turn hostile at once | wait | 17 s | 43 s | bounded |
| the same, with an honest mirror pinned | wait | | 2.3 s | under 5 s |
| one of only 5 mirrors dies | wait | | **76 s** | under 5 s |

With all 40,000 clients, the new rules gave the same figures for the late rounds, for a mirror that hangs or holds back, and for the start (3.3 s). The old ones gave 23.5 s and 64 s.
The old crowd does recover here, about when its idle connections expire. With handshakes of 1.5, 3 and 5 ms it is on time after 20 s, 67 s and not within 90 s, and the new one after 10, 19 and 33 s.
No read failed when one mirror died, hung, lied or refused reads, when two hung, or in the rolling restart.

**The figures in bold miss their targets.**

- *The hour.* A round that is 2.5 s late leaves only half a second of the five. In the one case that was traced, such a round came while one mirror hung and another delayed
  rounds. The worst lag in the eight hours was 3.2 s. The random faults never have two mirrors hold rounds back at once.
- *Two mirrors that hold rounds back* look like a late beacon. A client cannot both leave them at once and make no handshake for a late round. It starts to try others after
  6 to 14 s, and then tries one about every 4 s. Liars who let one round through on time every 6 s can stop that search, until the next change of mirror, about ten minutes later.
  A client whose clock is fast has used up its quick search, and tries one a minute. Pinning a mirror is the remedy for all of these.
- *The rolling restart.* Clients stay where they went, so the mirrors that have not yet restarted hold more and more of them. That they then run out of places is likely, and was not traced.
- *Too few places.* Four mirrors have 72,000 places, and the crowd wants 80,000. Some clients then hold two while others have none. So **the mirrors that survive must have
  two places for each client.** If a newcomer may take the place of a second stream, the wait is 4.5 s, and the hour's is 5.7 s. But seconds then evict each other for as long as
  the mirrors are full, at 31 handshakes for each client in 90 s. Mirrors do not have that rule, and it should be measured on real ones first.

## Each rule, taken out in turn
`lab/storm/without.sh` builds the simulation without each of these. Its name for the rule is in brackets.

| rule | scenario | with it | without it |
| --- | --- | --- | --- |
| Keep a second stream (second-stream). | one-withholds | lag 0.22 s | 12 s |
| Only one stream asks to be written to first (roles). | health | lag 0.07 s | 0.10 s |
| A first that does not usually lead by 60 ms loses its role (role-change, lead). | one-dawdles | 4.5% of rounds lag over 100 ms | 12.6% |
| Give up a stream that is silent for 3 s (silence). | two-hang | wait 3.7 s | 13.8 s |
| Give up one that lacks a round 1 s after another gave it (behind). | one-after-another | lag 0.23 s | 3.5 s |
| Try other mirrors when no round has been on time for three periods (search). | two-withhold | wait 14 s | no end |
| The wall clock may say that a round was late (late-hint). | two-delay | on time after 12 s | not in 2 minutes |
| Slow that search once all mirrors have been tried (slow-search). | wrong-clocks | 4 handshakes | 13 |
| Change a mirror about every ten minutes (rotation). | two-delay-slow-clocks | on time after 14 minutes | not in 40 |
| If a stream's head does not come in 1 s, ask for one event at a time (polling). | all-buffer | wait 7 s | no end |
| Leave 500 ms between handshakes (dial-gap). | crowd-starts | 2.3 handshakes | 3.8 |
| With no stream that works, have up to three attempts under way (parallel-dials). | start-among-hung | wait 4.3 s | 9.7 s |
| With a stream that works, have only one (one-attempt). | three-hang | wait 4.2 s | 5.6 s |
| Leave a mirror that failed alone for about 2 s (pause). | too-few-places | 25 handshakes | 74 |
| That pause binds no other mirror (own-pause). | crowd-starts-at-five | wait 5.1 s | 10.5 s |
| Reads pass over a mirror that has just failed one (read-pause). | one-refuses-reads | no read fails | 95,182 fail |
| Dial at a random moment within 250 ms of a failure (jitter). | all-restart | 15 handshakes | 17 |

The two rules about roles and the last one gain the least. The last stays because the model has no kernel queue, which is what a burst would overflow.

**Rules that were planned, and left out.**

- *Replace a lost stream in no hurry while the other works.* Spreading those handshakes over 2 s made no wait clearly shorter. It also needed an exception, because the stream
  that "works" may give only heartbeats: without the exception, the worst lag with one mirror holding back and one hung was 3.1 s in place of 1.5.
- *Obey `Retry-After`.* The pause of 2 s did as well, and a liar cannot stretch it.
- *Treat a lie differently from a failure.* A mirror that has been dialled goes to the back of the queue anyway. This one was never built.

**Rules that had to change.**

- A first stream stepped down before the other had taken over, which left a client with two seconds for up to a minute. After a halt, 36% of deliveries lagged over 100 ms. Now none do.
- A first allowance of one retry for each mirror let reads fail when both of a client's mirrors hung, since each read on its way needed two. The allowance is now 20 larger.
- The search was to be only "somewhat sooner" than every ten minutes. With 39 liars in a list that would take hours, so it tries one mirror about every 4 s until it has tried all.

## What the result needs from the mirrors
- **The newest hello first, and none older than 3 s.** This matters once handshakes take longer than clients wait. With handshakes of 1.5 ms and three mirrors dead, a crowd that
  starts together is on time after 16 s. If hellos are signed in order of arrival, it has not recovered after 90 s. At 0.5 ms the order makes little difference.
- **Refusing before signing, and giving idle places to newcomers,** changed nothing for the new clients, which keep no idle connections in this model. They matter while old clients
  remain: with all three rules, those no longer collapse after late rounds, and their crowd is on time after 10 s.
- **Two places for each client,** as above. A limit on first streams was not simulated.

## What is left
- The Go and TypeScript clients need drivers for the machine. [The transcripts](../docs/vectors/clients/follow.json) hold a port to the same behaviour, and
  `go test ./internal/follow -update` writes them again.
- The machine picks the mirror for a read, but a read's own connections are not yet under its budget for handshakes.
- Fetching seals between streams, comparing lineages, and a caller that is slower than its streams are left to the driver.
- All of this must be confirmed on real processes.
