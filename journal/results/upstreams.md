# A mirror with 40 upstreams

A mirror of a beacon of 120 needs 40 upstreams, since any 39 may be faulty. This page says what so many cost in health, and what happens when 39 of them fail.
[The architecture page](../../docs/ARCHITECTURE.md#members-without-readers) explains *chosen* upstreams, *standbys* and *quiet* members, and [the journal](../many-upstreams.md) has the reasons.
Lag runs from a round's due time until a reader of the mirror has it. All figures were measured, on virtual machines with AMD EPYC processors.

## With no load
Four machines of 8 cores ran 30 members each, and a fifth ran the mirror and four verifying clients. Their clocks were kept in step by chrony. Their network was a tunnel, which adds
delay to both hops. The three rows ran in turn, three times, for 60 rounds each.

    tallylab bench --members 120 --uplink none --lookahead 2m --rounds 60 --hosts A,B,C,D --mirror-hosts E

| commit | upstreams | lag p50 (ms) | lag p99 (ms) | CPU a member a round (ms) |
| --- | --- | --- | --- | --- |
| `43095a1`, a reader at every upstream | 40 | 21.9, 21.2, 23.3 | 41.8, 39.6, 42.7 | 23.0, 22.8, 24.7 |
| **`89fc796`, a reader at three** | 40 | **14.2, 14.2, 16.8** | **24.2, 24.7, 26.5** | 21.7, 21.0, 22.0 |
| `89fc796` with `--upstreams 3`, as a floor | 3 | 14.7, 13.7, 14.9 | 25.8, 28.3, 25.9 | 20.8, 21.9, 19.3 |

The target was 15 ms at p50 and 30 ms at p99. **One run of three missed the first.** The aim of 8 and 10 ms was missed, and the floor misses it too.

One more run, of `69f4fc5` with a timestamp added at each step, shows where the time goes. These are medians of 45 rounds.

| step | ms after the due time |
| --- | --- |
| 81 members have sent their shares | 1.7 |
| a chosen member has received 81 | 5.5 |
| it has combined them, and checked the result | 7.7 |
| it has saved the round | 8.6 |
| the mirror has the answer | 10.1 |
| it has checked and saved it | 11.4 |
| a client has verified it | 13.5 |

## With 39 of the 40 failing
The commit was `78df022`. One machine of 8 cores ran all 120 members, the mirror, the 40 gates and 1,000 reads a second, and 40 of the members had readers. So even a healthy round
took tens of milliseconds. Each time, the one honest upstream was a standby and its member was quiet. The other 39 failed at once, the three chosen ones among them.

    tallylab chaos upstreams-hostile upstreams-down --members 120 --uplink none --lookahead 2m

| the 39 upstreams | lag of the next round (ms) | of the three after it |
| --- | --- | --- |
| hang | 295 | 106, 82, 73 |
| say that there is no round yet | 327 | 63, 71, 70 |
| are a second late | 274 | 71, 72, 73 |
| lie | 292 | 91, 61, 75 |
| are members that are paused | 282 | 33, 24, 27 |
| are members that are killed | 237 | 14, 15, 19 |

No round of either run was more than 0.55 s late at the mirror. Upstreams that deliver just ahead of a quiet member can keep the lag at about 200 ms for as long as they like, which a test on a fake clock shows.

## Five regions
The commit was `69f4fc5`, and each row is one run of 60 rounds. The members ran on the same four machines, with `--regions`, which delays their messages but loses none.
Two mirrors, with two cores each, stood for eastern Asia, where a quorum's shares need a trip of 100 ms. Their upstreams were that region's 24 members, since the laboratory
cannot delay a mirror's link to a far one. Four more cores of their machine made 60,000 reads a second, and held 8,000 long polls.

| members down | waiters' lag: p50, p99 (ms) | p99 over the trip | aim |
| --- | --- | --- | --- |
| none | 126, 150 | 1.5 | **Missed:** 1.3 |
| 39 | 129, 172 | 1.7 | **Missed:** 1.5 |

That is about [as before](machines.md#five-regions). In the usual healthy round the first waiter had it after 111 ms, and 99% after 143, so the broadcast is still most of the excess.
No delivery was missed. The load reported that it had too little CPU at the peaks, and the machine lost 3% and 7% of its time to its host.
