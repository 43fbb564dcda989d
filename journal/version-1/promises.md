# The promises, checked by an independent review

*This page describes version 1, at commits from `2a264f1` to `64769f4`; [the results](../../docs/RESULTS.md) describe later versions.*

A reviewer who wrote none of the code listed what the documents promise, recorded what clients sent and got while real
processes failed, and checked the record against each promise. The commit is **`64769f4`**, and every figure is **measured**, on one
Xeon of 32 cores, over loopback, unless it says otherwise. This is the third review; [the earlier two](#the-earlier-reviews) each missed a limit.

## Verdict

- **No answer was wrong**, early, lost or different, at 120 members: none in 897,000 recorded requests, and none in
  596 million reads that the load checked.
- **The 5-second promise held** through an hour of random faults, half of it under the full read load. The longest gap
  between rounds was 2.03 s. With 40 down the beacon halted, and went on 0.5 s after the repair began.
  It also held through [39 dead proposers in a row](#39-dead-proposers), under the full load: 2.09 s.
- **Members' memory was flat**, by the limit that the last review missed: it rose 1.1% in the last half hour, and 5% was allowed.
  So were descriptors, threads, goroutines and consensus files.
- **Mirrors' memory was not flat:** it rose 4 to 16% in that time.
- **Read latency was missed** under the full load: p99 was 0.18 to 0.19 s, against a goal of 50 ms. In the run with dead
  proposers it was 0.26 s, and **waiters missed too**: 311 ms, against 250.
- Power cuts, wrong clocks, bias and most kinds of lying were not checked here. [More limits](#not-met) are below.

## The runs

| run | members | faults | outcome |
| --- | --- | --- | --- |
| **hour** | 120 | random, up to 39 at once; afterwards 40 killed, and then everything | no violation |
| **small** | 4, 7, 13 | 60 random episodes of kills, pauses and partitions, also of more than f, and of damaged disks and lost records at up to f | all healed |
| **twins** | 7 | two members each ran twice, on copied keys, under random partitions | no fork |
| **proposers** | 13 | a height's first four proposers down before its preview, under 10,000 reads a second | certified 8 s after its start; longest gap 2.01 s |
| **39 proposers** | 120 | a height's first 39 proposers down before its preview, under the full load | no violation; [certified after 200 s](#39-dead-proposers) |
| **halts** | 7 | members paused, woken and restarted, outside a halt and in one | [one flaw](#not-met) |
| **hostile** | 4 | readers that hang up, and 400 new ones every 2 s that never read | all 600 honest reads served |
| **wiped** | 7 | five wiped, and ten seconds later all but one of the seven | **[halted for good](#not-met)**, in both tries; healed in a third that waited 2 s more |

The hour was run once, with default settings, four mirrors and the machine to itself. It repeats the last review's, with the same
seed (20270105), schedule, load, sampling and limits. Faults are drawn from that seed among the members that are well, so they
differ with timing. A member counts as faulty until it serves and votes again. The other runs had four cores, except that of 39 proposers. Before the last
commit there were 82 more episodes, a rehearsal at 13 members, and a run each of twins, halts and hostile, with the same outcomes.

The recorder waits for every round at every member and mirror, follows seven streams, and makes 150 mixed reads a second.
The checker compares all forms of each round byte for byte. Neither shares code with `lab`, and neither is in the
repository. A planted fork, gap, lost round, early value, second certificate and 6 s stall were each caught.

**Changed since the last review:** paths, and two more fields in each sample of memory. Added before the run: counts of false halts in the
logs, and of requests that broke off at a server that was well. The checker had passed over those, so it could not see an answer cut short.

## Each promise

| promise | from | evidence | |
| --- | --- | --- | --- |
| A round has one value, and all get identical bytes | README 1 | no difference between servers or forms in any run, twins included | met |
| Anybody can verify a round and its transcript | README 1 | the TypeScript verifier accepted all 1,852 rounds and a transcript of each of 62 epochs; `audit` passed down to the shares | met |
| What a client saw survives every crash | README 2 | after everything was killed at once, all 124 servers gave the history that clients had seen | met |
| … and a power cut | ARCHITECTURE | a kill loses no unsynced write; see [faults](faults.md) | not checked |
| Rounds and streams have no gap | README 2 | all runs, through halts too | met |
| No read gives a future value | README 2 | 72,000 requests for one were refused, and no round came before its due time | met, with one clock |
| No bit before the dealer set is fixed; 39 colluders leave 0.5 ± 0.005 | README 3 | see [the bias experiment](bias.md) | not checked |
| A round every 5 s with 39 faulty | README 4 | longest gap 2.03 s at the first server, and 2.17 s at any mirror that was up | met; for liars see [faults](faults.md) |
| More is sealed than faulty proposers can use up | ARCHITECTURE | [39 dead proposers](#39-dead-proposers) at 120 members left at least 293 s sealed | met, for dead ones |
| With 40 down it halts, serves history, and goes on by itself | README 4 | no round for 26.8 s; mirrors served every old round asked for; 13 overdue rounds came in 0.6 s | met |
| Back within 10 s of a pause, and 60 s of an empty or old disk | the goal | at worst 2.2 s and 6.2 s | met |
| A round within 15 s of restarting everything | the goal | 3.0 s | met |
| A damaged disk or a partition heals with no manual step | ARCHITECTURE | small: every episode healed, with no wrong answer | met, for up to f disks |
| A server that is catching up answers 503, not "not yet" | SPEC 10 | hour; also with five and six of 7 wiped | met |
| A member never signs twice, and one that does is exposed | ARCHITECTURE, OPERATING | no member held evidence after the hour or small; after twins they did, and the proof that was tried verified | met, as far as members can see |
| No cache may keep a refusal; only what is final is immutable | OpenAPI | the headers of the recorded answers | met |
| A large answer is whole, or is seen to be cut short | OPERATING | none of 710,000 requests to servers that were well broke off or got a 503; and [below](#large-answers) | met |
| `status` follows a failure within 10 s, and names the missing | OPERATING | the margin in 0.6 to 3.9 s; the halt was logged in 3.8 to 8.3 s, and listed the missing | met |
| A member's own pause is not called a halt | OPERATING | no false line in 383 pauses; a member that woke into a real halt said so in 5.4 s | met |
| Logs hold no secret | OPERATING | no key in the hour's logs | met |
| A member's memory, descriptors and consensus files stay flat | the goal | [the hour](#the-hour) | met |
| A mirror's memory stays flat | the goal | [the hour](#the-hour) | **not met** |
| 300,000 reads a second and 40,000 waiters | the goal | 30 minutes with faults: no read failed, and no waiter missed a round | rate met; **latency missed** |
| Readers cannot exhaust a server | the goal | hostile; but see [below](#not-met) | **met in part** |
| Clients trust no server; bad input gets a clear line; draws bind their list | SECURITY, DRAWS | met in [the first review](#the-earlier-reviews) | not repeated |
| Five years of history; reproducible builds; units, alerts, TLS; the browser page | OPERATING | | not checked |

## The hour

Members suffered 433 kills, 161 clean stops, 383 pauses, 178 wiped folders and 169 old ones. One mirror was killed, stopped or
wiped 22 times. No process ended by itself. Exactly 39 were faulty for 114 s in all. Twice, under the full load, 39 were held down while a
block fell due: first that height's first 39 proposers, and then 39 at random. Both blocks were certified at once, and at least 499 s stayed sealed ahead.

**So this hour was easier than the last in one way.** The proposers go down 12 s before the height starts, and the first one now sends its
block [30 s ahead](../preview.md). Last time that block took 202 s, and 39 were faulty for 317 s. So that case got [a run of its own](#39-dead-proposers).

| load | reads a second | failed | read p50, p99 | due until a waiter has it, p99 | waiters' rounds over 5 s late |
| --- | --- | --- | --- | --- | --- |
| minutes 5–20: full | 300,053 | 0 | 0.6 ms, **182 ms** | 182 ms | 0 of 17.9 million |
| minutes 35–50: full | 300,045 | 0 | 0.6 ms, **191 ms** | 186 ms | 0 of 17.9 million |
| other minutes: 2,000 waiters | 20,000 | 0 | 0.6 ms, 6 to 9 ms | 52 to 66 ms | 0 of 1.8 million |
| 50 s, with 40 killed for 25 s | 300,032 | 0 | 1.3 ms, 1.8 s | halted | 448,351 of 1 million |
| 35 s, with every server killed for 2 s | 283,428 | 608,085, and 92 refused | 1.5 ms, never | never | 40,457 of 720,000 |

The load shared the cores with the servers, and reported itself as a bottleneck: nearly all of the full load's read p99 is its wait for a free connection.

Twelve members and three mirrors were never touched, and were sampled every 10 s. This is the median member, and the largest mirror:

| minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
| --- | --- | --- | --- | --- | --- | --- |
| resident MiB, median | 67.4 | 68.9 | 69.4 | 70.4 | 70.9 | 70.2 |
| heap in use, MiB, median | 19.6 | 20.3 | 20.5 | 20.6 | 21.0 | 20.9 |
| descriptors, p90 | 295 | 293 | 293 | 293 | 295 | 293 |
| threads, p90 | 9 | 10 | 9 | 9 | 10 | 9 |
| goroutines, p90 | 519 | 516 | 514 | 517 | 519 | 515 |
| consensus files, most MiB | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| a mirror's resident MiB, median | 86 | 348 | 156 | 154 | 354 | 165 |

"Flat" compared minutes 50–60 with 20–30, both under the light load, and allowed the median member 5% more memory, and any member 10%. They gained
**1.1% and 4.2%**. None ever held over 84 MiB. That is still 0.8 MiB in half an hour, and one hour cannot tell whether it stops.

No limit was fixed for mirrors, but they would miss the members': they went from 150, 142 and 157 MiB to 164, 165 and 162, and their heaps from about 61 to 72.
[The journal](../level-memory.md) puts that down to a bounded cache which takes five hours to fill. This review did not test that.

## 39 dead proposers

Another reviewer, who wrote none of the code either, ran this once, with the hour's build, recorder, checker and limits. It had 120 members, default settings,
the machine to itself, and the full load for 320 s. Height 5 is the first whose preview follows genesis. Eight seconds before that preview, 20 of its first 39 proposers
were killed and 19 paused. They stayed down for 242 s, until 5 s after it was certified. One mirror was wiped with them, as in the hour.

| | |
| --- | --- |
| violations | none in 88,800 recorded requests; all 124 servers held the same 165 rounds, and `audit` passed |
| longest gap between rounds | 2.09 s at the first server, and 2.15 s at any mirror that was up |
| the height was certified | 200 s after its start |
| least sealed ahead | 293 s, at one member asked twice a second |
| reads | 96 million, at 300,078 a second: none failed, refused or wrong, and 5,158 retried |
| read p50, p99 | 0.6 ms, **256 ms**, against a goal of 50 |
| due until a waiter has it, p99 | **311 ms**, against a goal of 250; at worst 475 ms, and none of 6.4 million was missed |
| the 39 served and voted again | within 2.4 s of a pause, and 4.7 s of a kill |

Both latencies are worse than the hour's. The load again called itself a bottleneck, but this run does not show why waiters were slower.
Within 15 s of its restart the wiped mirror, though already healthy, answered 503 to three requests for a transcript or commitments.

## Two edited fault tests

The harness of two tests changed after `74e9b1c`. That reviewer planted the same faults in the product before and after. **Both are as strict as they were.**

- `TestALaneThatSilentlyStopsIsReplaced` only unwraps one more layer of the connection. With no read deadline on either lane, old and new both fail.
- `TestAFullOrFailingDiskShowsNothingUnsynced` now parks the goroutine that stops the store. The old way ended it, which crashes now that
  Pebble's own goroutine may be the one. Old and new fail the same number of their 20 cases: all with no fsync, all if a failed disk does not stop the store, and 8
  if a round is shown before it is written.
- **One planted fault passed both**, and every other test of today's store: a table that counts records as held before their fsync. The test compares
  only the head, and not `Held`. The product does this in the right order. The test has since been made to compare that too, and catches it.

## Large answers

They are now sent in pieces, and may be dropped and rendered again on the way. With room for only one, 48 slow readers made 71,000 pipelined
requests, some `HEAD` and some conditional, over TCP, TLS, and nginx behind a link that kept breaking. That was 3.5 GiB, with 14,694 documents rendered again.
Every byte and length was right, a tag always meant one body, and nginx served no broken answer as whole. The probe ran on `2594068`, whose server is the
same. Its first try was set up wrongly, and made no request.

That change replaced three fault tests, and **the new ones were looser**. A server that queued its newest seal or opening behind large reads failed
the old tests, and passed the new. `TestAFullQueueDelaysNoRound` now catches both. Five other faults, planted in the new code, were all caught.

## Not met

Besides mirrors' memory and latency:

- **If every copy of a block is wiped, the chain halts for good.** It did not fork, but the checker failed that run, since no server held every due round at its end. With five of 7 wiped, they said that they served and voted
  while they still lacked the newest block. Wiping the two others just then lost it. So after more than f are wiped, `status` does not show
  when it is safe to wipe another: compare `tallyglass_certified_height`. `4a3899e` did not cure this case.
- **A member that is paused again and again does not report a real halt.** Stopped for 3 s in every 6, it said `catching up` throughout. Others said `halted`.
- **Enough stalled readers still deny bulk answers.** 400 new ones every 2 s no longer do. With 2,000, a mirror on two cores served
  [20 of 44](../shielding-members.md) (read, not repeated).

These two are from the second review, and were not tried again:

- **One bad byte in old history takes a member out** until it has fetched everything after it: 5 to 45 s at 15,000 rounds
  (7 members, `4d38a98`), and longer on an older chain. Such damage is often found only when another member catches up, so failures come together.
  With more than f disks damaged in this way, the beacon halted five times, for up to 33 s. No value was wrong.
- **Strangers with many addresses delay a member's links.** 5,000 connections a second from 3,000 addresses kept it from
  some peers for 30 s (`c981b86`). The operator's guide advises an allow-list.

## The earlier reviews

Neither found a wrong value. **The second** tested `ec14d2a` and `d9099da`:

- Its hour kept the 5-second promise, but **missed its limit for memory**: members gained 5.3% and 10.4%, and went from 71 to 82 MiB. A mirror went from 170 to 202.
- Read p99 was 274 to 606 ms under the full load, and waiters' p99 was 240 to 287 ms, against a goal of 250.
- Fixed since, and checked again here: stalled readers had ranges, seals and shares refused 12 times in 20; members logged a false halt 284 times in 372 pauses.
- Fixed then: a silently dead bulk connection was never redialled, which halted seven members while `status` called all of them `ok`.
- In 14 small episodes it had set blocks too short to keep up with, and one of those did not regain its schedule in 90 s.

**The first** tested `2a264f1` and `687a060`:

- Its hour **broke the 5-second promise three times** (14.6, 39.4 and 6.9 s), while its own probe had run the machine out of memory.
  On that overloaded machine members took up to 17 s to return from a pause, and 63 s from a wipe.
- Memory rose from 75 to 112 MiB. In its halt, 3.4 million reads of the load failed.
- Fixed: keys that had signed for one genesis halted a second chain; two members could run on one keys folder; `--config` was read without
  a bound; stalled readers could deny seals and transcripts; long polls kept their place after a hang-up; with more than f wiped, servers answered 404 for published rounds.
- It found that a change had loosened `TestOverdueRoundsSpareTheReserve`, which was made strict again.
