# KB21: The brief's own load loses reads and deliveries

**State:** fixed in part. **Found by:** a tester. **Tests:** those in the table of causes. `TestTheBriefsLoadLosesNothingOn32Cores` needs `-crowded`, as does `TestACrashOfAllMirrorsLosesNothingOn32Cores`, which is expected to fail.

**How it showed.** At bd7d54a, on 32 idle cores, six runs of six broke a promise (P27, P30, P35). No answer was wrong.

    bin/tallylab bench --bin bin/tallyglass --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s \
        --rounds 30 --mirrors M --rate 300000 --waiters 40000 --shipped --clients 8

| mirrors | deliveries missed, of 1,200,000 | reads lost | longest gap |
| --- | --- | --- | --- |
| 5 | 0; 1,029; 213 | 1,627,019; 0; 0 | 2.1; 9.7; 15.6 s |
| 24 | 10,325; 496; 180 | 7,822,139; 3,932,791; 3,197,616 | 2.3; 2.2; 2.2 s |

After all mirrors crashed, waiters needed up to 20 s ([R12](R12-crowd-collapses.md)).

## Causes and fixes
All were found to scale, on six cores. The first six are in `internal/httpd`, which members, mirrors and relays share. Each test fails without its fix.

| | cause | fix | test |
| --- | --- | --- | --- |
| 1 | The verifying clients share an address, as an office's do. A full mirror closed their only streams and then refused them, while others kept two. That was the long gap. | Up to 64 places, a network may get and keep what others have idle. | `TestClientsThatShareAnAddressKeepTheirOnlyStreamsWhileOthersHaveTwo` |
| 2 | A refusal looked at 384 connections. In run 8 the accepting goroutine was busy for 94% of the time, and six tenths of that was the search. | Each search in vain halves the next, down to nine looks. | `TestAFullServerRefusesACrowdCheaply` |
| 3 | Later ranks gave way to reads, until their clients took them for silent and dialled again. | They no longer yield. Reads pause for a rank that is 250 ms late. | `TestReadsPauseForARankThatIsLate` |
| 4 | A backlog let a handshake or a broadcast in once in 256 reads. | It does so once in 32. | `TestABacklogLetsOtherGoroutinesInAfterEachBatch` |
| 5 | No large document that was in memory was ever refused, so waiters' requests lay behind thousands. | They are refused at once when the line is a second old, or half that beyond a network's first 64 connections. | `TestAServerThatIsBehindRefusesLargeDocumentsAndNothingElse` |
| 6 | After a restart, the reads that had piled up took the cores from the waiters' handshakes. | In a server's first 10 s, each answer is followed by a pause of 100 ms while a crowd of hellos waits. | `TestOnlyAfterAStartDoReadsGiveWayToACrowdsHandshakes` |
| 7 | The load's waiters ran the clients' rules by the wall clock, and so blamed mirrors for dials that the load had not begun. | Their clock stands still while the load is behind, as the Go client's does. Lag and the limit of 5 s still go by the wall clock. | **undone** |
| 8 | The load made one client's eighth dial before another's first. | Clients take turns. | **undone** |
| 9 | The load's readers hung up on a handshake after 250 ms, and began another at every mirror in turn. | As in the Go client, the handshake goes on, and a third server is asked only after 2.5 s. | **undone** |

**All three changes to the load were undone,** because two independent reviews found that they could make it lighter than real clients. The load's clock stood still until all its clients' dials were done, where a real client's goes on in steps.
A real client makes its dials together, and after 2.5 s asks all other servers at once. The runs to scale below that say "all" had those changes, so they flatter the product, above all after a crash.

**The lost reads had not timed out at a mirror.** The load has one connection for each 100 reads a second. On full cores an answer takes over 10 ms, so reads pile up in the load, and are never sent.
Run 4 lost 40,880 while only 269 tries took over 250 ms or failed. Such reads still count as lost, and the result now says how many they are.
A mirror refuses no small read, since that would cost as much as the answer, and bring a second request elsewhere.

## At full size
These runs of the first command followed the fixes, on 32 idle cores, with the load as it was at bd7d54a. No answer was wrong, and no read was refused. Every lost read was one that the load never sent.

| mirrors | cores busy | deliveries missed | reads lost | real clients' longest gap; worst lag |
| --- | --- | --- | --- | --- |
| 5 | 71% | 0 | 0 | 2.1 s; 0.14 s |
| 24 | 96% | **236,975** | **6,231,812** | 2.3 s; **11.6 s** |
| 24, with `--faults crash` | 97% | 0 | **5,741,486** | **18.2 s; 16.2 s** |

After that crash, every waiter was on time only after 15.5 s. On 24 mirrors, the cores are full before any fault, and the waiters were still making their 320,000 handshakes in the measured rounds.
That is over twenty times as many missed deliveries as at bd7d54a, for no known cause. Fixes 1 to 6 are probably not it: one run without them missed 229,338 and lost 10,629,101 reads, though the host took a tenth of its cores.

### On 24 mirrors, the crowd began 40 s late
We sampled cores and connections every 2 s. The load appeared only as the measured rounds began, though its crowd is meant to arrive over the 40 s before.
The bench made its 192 verifying clients one after another, each with a chain of its own to parse. They are now made side by side. An independent review found that this eases neither the load as specified nor a limit.

| code, one run each | deliveries missed | reads lost | the host took |
| --- | --- | --- | --- |
| bd7d54a | 23,085 | 12,932,007 | 14% |
| f2656505 | 6,097 | 7,629,245 | 5% |
| the same product, with the crowd on time | 0 | 0 | 2% |

These runs show no regression, and **the gain is not the product's.** The first two show what happens if 40,000 clients start at once under all the reads. Nothing yet fails a run whose crowd begins late.

### After a crash, surplus hellos fill the queues
The machine makes about 19,000 handshakes a second. A client needs one, but has begun up to eight when that is done. In a trial, a client that had lost all feeds took back its other hellos once it had a round.
Old and new ran in turn on 32 idle cores, with `--faults crash`. P32 allows 5 s.

| | from half of the mirrors being on time until every waiter was | reads lost, in millions |
| --- | --- | --- |
| as shipped | 9.7; 7.7; 8.5 s (and 9.5 in a run apart) | 4.3; 2.3; 3.0 (3.3) |
| the trial | 3.5; 4.4; **5.7** s | 1.4; 2.3; 3.2 |

**The trial is not shipped.** It was built only in `internal/feeds` and in the load, which it would have made lighter than real clients. Those must not take back a dial that a hearing needs.

## The runs to scale
Each is the command above on six cores of a machine that others used, with `--members 4 --epochs-per-block 30 --lookahead 166s`, and with 8 to 15 rounds and `--clients 2` unless it says otherwise.
Runs 1 to 5 had the default blocks of ten epochs. Size 6 is 6/32 of the reads and waiters, and so the same load for each core. Size 8 fills the cores, as the whole load does those of the whole machine.
*Full* mirrors have that share of 18,500 places, by `TALLYGLASS_MIRROR_MAX_CONNECTIONS`. "Given up" counts streams and dials. No answer was wrong.

| run | size; mirrors | fixes | missed | reads lost | gap, s | given up | the host took |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6; 5 | none | 0 | 0 | 2.1 | 0 | 1% |
| 2 | 6; 8 | none | 0 | 0 | 2.1 | 2,089 | 1% |
| 3 | 8; 12 | none | 0 | 1,056 | 2.1 | 6,289 | 0% |
| 4 | 9; 5 full | none | 0 | 40,880 | 2.2 | 24,645 | 1% |
| 6 | 8; 12 full | none | 0 | 119,515 | 2.1 | 18,380 | 1% |
| 7 | 8, with 8,000 waiters; 3 full, on two cores | none | 0 | 1 | 2.2 | 24,241 | 0% |
| | 8; 5 full, with `--clients 8` | none | 0 | 0 | 2.1 | 20,517 | 1% |
| | the same | all but 4 | 0 | 0 | 2.3 | 23,150 | 1% |
| | the same | all | 0 | 0 | 2.1 | 20,138 | 0% |
| 8 | 14,000 waiters and 100,000 reads; one of 9,000 places | none | 40,016 | all | 2.1 | 49,070 | 1% |
| | the same, where the mirror now took 654,327 dials, and not 300,687, on the same 1.2 cores | 1 to 6 | 40,016 | all | 2.1 | 51,272 | 0% |
| | 12,000 waiters, 100,000 reads and `--clients 20`; two of 9,000 places | none | 0 | 642,984 | **14.0** | 19,101 | 8% |
| | the same | 2, 4 and half of 1 | 0 | 597,708 | **6.8** | 17,200 | 12% |
| | the same | 1 to 5 | 0 | 267,046 | 2.1 | 16,868 | 5% |
| | the same | all | 0 | 5,745, of which 5,742 unsent | 2.1 | 17,036 | 1% |
| | 8; 8 | none | 0 | 5,209 | 2.1 | 2,522 | 2% |
| | the same | 2, 4, 5 and half of 1 | 0 | 21,038 | 2.1 | 7,164 | 2% |
| | the same | and no rank yields | 0 | 59,332 | 2.1 | 1,627 | 2% |
| | the same | 1 to 5 | 0 | 0 | 2.1 | 0 | 6% |
| | the same | all but 4 | 0 | 0 | 2.1 | 176 | 0% |
| | the same, but mirrors and load got only 2.6 of the cores | all | 0 | 1,086,566, none sent | 2.4 | 7,988 | 0% |
| | 40 members, 3,000 waiters, and 30,000 reads on 14,000 connections, nine in ten of transcripts; one, on one core | none | **10,268** of 30,000 | 402,281; 79,063 refused | **never ended** | 7,092 | 0% |
| | the same | 1 to 6 | 0 | 426,272; 3,695 refused | 2.1 | 0 | 0% |
| | the same | all but 4 | **60** | 390,950, of which 274,184 unsent | 2.0 | 42 | 0% |
| 9 | the same | all | 0 | 396,340, of which 339,241 unsent; 1,673 refused | 2.1 | 0 | 0% |
| | **6; 5 full,** with 30 rounds and `--clients 8` | all | 0 | 0 | 2.1 | 14,705 | 0% |
| | **6; 8,** with the same | all | 0 | 0 | 2.1 | 0 | 1% |

These had eight mirrors and `--faults crash`. Half of the mirrors were on time 0.4 to 0.6 s after their restart, and P32 allows the waiters 5 s more.

| size | fixes | every waiter was on time, s | reads lost | the host took |
| --- | --- | --- | --- | --- |
| 6, full (run 5) | none | **9.6** | 51,255 | 0% |
| 6 | none | **11.4** | 146,540 | 4% |
| 6 | the server's alone | **10.6** | 221,859 | 0% |
| 6 | the load's alone | 4.1 | 0 | 0% |
| 6 | all but 6 | 2.8 | 100,931 | 4% |
| **6** | all | 3.3; 2.3; 2.0; 2.9 | 101,847; 45,308; 0; 0 | 4%; 1%; 0%; 0% |
| 8 | none | **20.4** | 592,370 | 2% |
| 8 | the load's, 2, 4 and half of 1 | **8.7** | 991,030 | 15% |
| 8 | and 5, and no rank yields | **10.5** | 726,934 | 7% |
| 8 | all but 6 | **8.7** | 693,116 | 2% |
| 8 | all but 4 | 4.8 | 485,485 | 1% |
| 8 | all | 4.9; **5.9** | 552,107; 519,503 | 3%; 0% |

The first four of size 8 had a `somaxconn` of 1,024, and the others of that size 4,096, so the gain of fix 6 is not shown quite by itself.

**What failed.** Sparing an office's streams was only half of fix 1, since its clients could still not get in. Merely not yielding left 115,144 copies over a second late, against 182,017 before and 16,422 with the pause.
Fix 4 gains nothing where mirrors share their cores with the load, and may cost reads there. It was kept for a mirror whose own core is full.

**The cost.** Reads wait longer on full cores, and after a start. A stranger with 600 networks can now take the second streams of a mirror of 38,000 places, which took up to 7,600 (calculated).

**What is left.**
- Five mirrors have passed only one run. With 24, b7c1bf04 lost nothing in three runs of three, on 32 idle cores. They alternated with 4a2e564b, which lost 2,776 reads in one of its three, while the host took 2.5%.
  The median lag at p99 was 215 ms against 201, and the processor time 2,917 s against 2,966, both within the older commit's range.
- A crash on cores that were full already leaves no slack: one run of two missed P32 by 0.4 s. Clients finish all their hurried handshakes, though they need only one.
- A hello that gets no turn is dropped after 2 to 3 s, and not at once. That is probably what failed the 57,099 reads of run 9 that had been given a connection. A read that must be rendered still waits up to 2 s for its refusal.
- [UP1](UP1-second-stream-late.md) was not played again. Second streams that have no rank get no pause of reads.
