# The results of earlier versions

**Every figure on this page is from before [the fixes](../what-the-fixes-cost.md) of the bugs,** that is, from `023d439` or earlier. Most are of version 2. Those for registered draws, the siege, fetching and the outside checker are of early states of version 3.

**The figures come from several commits,** each of which is named beside its figures or on the page that is linked. They have not all been repeated on one.
Unless a row says otherwise, all 120 members, their mirrors, their attackers and their readers shared one virtual machine of 8 EPYC cores. That is
a fifteenth of a core for each member, where [the guide](../../docs/OPERATING.md#sizing) asks for two. Each figure is from one run, unless several are given.

Build with `CGO_ENABLED=0 go build -o bin/ ./cmd/... ./lab/check/blackbox`. Below, `chaos` and `bench` stand for
`bin/tallylab chaos --members 120` and `bin/tallylab bench --members 120`. Both limit each uplink to 100 Mbit/s unless told otherwise.
[The laboratory's page](../../lab/README.md) explains them.

None of the runs below gave a second value, a lost round, a gap in the numbering or two plans for one draw. None gave an early value, except by the clocks of machines that had drifted apart. The targets that were missed concern time and the size of the code,
and each is marked **missed** below. Two matter most.

- On these crowded machines, **rounds have come more than 5 s apart** under the heaviest attack, around some changes of members, and once when 39 members restarted together.
- The experiment on bias has not been repeated at 120 members since version 1.

## The four promises
The *outside checker* was written from the documents alone. It records what clients send and get while it applies faults, and then judges the record against each promise.
[Its own page](promises.md) has the latest runs, which cover promises 1, 2 and 4, changes of members, and registered draws. None of 7.6 million requests got a wrong or early value, or a second plan.
One limit was **missed**: at 120 members, second streams kept to their delay in 98.2% of cases, and not 99%. One check also proved stricter than the API. Promise 3 needs an experiment of its own.

|claim|target|result|command|
|---|---|---|---|
|colluders cannot move a bit|0.5 ± 0.005 over 100,000 rounds|**Not shown at 120 members for version 2 or 3.** [Version 3](bias.md) was run at 16. In version 2, 5,000 rounds at 12 members gave 0.5018, ± 0.014 (`fe28c6a`). [Version 1](../version-1/bias.md) gave 0.5014 over 100,000|[`tallylab bias`](../../lab/README.md#the-bias-experiment)|
|the same attacker beats three weakened beacons|over 0.55|0.84, 0.77 and 0.91 at 12 members (`fe28c6a`)|`bin/tallylab bias controls`|

## The fault scenarios
Their limits are stricter than the promises: for example, a round may be only 3 s late. There are now 95, which CI plays at 7 members (`bin/tallylab chaos all`). The runs below are of version 2.

At 120 members, 73 were run at `8cf77e0`, each once. Of those, 68 passed and **five failed**.
The rest are `worst-order` and `rebuilt-then-killed`, in the next table, and those of [handovers](handovers.md) and [stamps](../../experiments/stamps/results.md). Every failure was one of timing.

|scenario|limit|at `8cf77e0`|other runs|
|---|---|---|---|
|`everything`|5 s between rounds; 3 s late|There was a gap of 5.2 s, and a lag of 5.0 s|[One cause is mended](../quiet-members.md#a-mistake). Three of four runs then passed, and **the fourth had a lag of 5.9 s**|
|`stalled-amnesia`|rounds resume in 15 s|They took 17.7 s, and one gap was 6.3 s|On that machine `11c5aee` took 13.9 s and `9244778` took **19.0 s**, so restarts have become slower. With the mend above it took 9.8 s, but on another machine|
|`long-halt`|a backlog clears at 10 rounds a second|It cleared at 8.2|It was 14 at `11c5aee`, on another machine|
|`kill-all`|3 s late|One round was 3.6 s late|It passed at `9244778`, on another machine. The cause is not known|
|`quiet-pause`|members without readers turn quiet|One did not in time, so no fault was made|It was not repeated, and the cause is not known|

## Agreement
|claim|target|result|command|
|---|---|---|---|
|version 1's fork is gone|at 7, 9 and 120 members|It is (`8cf77e0` at 120)|`chaos amnesia-fork wiped-fork`|
|version 1's halt is gone|at 7, 9 and 120 members|It is. **Missed in one case:** 40 records that are lost during one height's voting need [one `resume`](../checking-the-changed-tests.md)|`chaos two-wipes`|
|waves of 39 members lose all but their keys|5 s between rounds; they vote within 10 s|The longest gap was 2.8 s, and the slowest could vote after 7.7 s (`8cf77e0`)|`chaos wipe-waves`|
|39 are rebuilt, and then 39 others killed|on schedule|The longest gap was 2.2 s (`11c5aee`)|`chaos rebuilt-then-killed`|
|all 120 lose their records|the chain goes on after `resume`|It does, without a gap|`chaos all-records-lost`|
|the worst 39 colluders come first, across regions|on schedule|The longest gap in 600 rounds was 2.3 s, and over 4 minutes were always sealed (`11c5aee`)|`chaos worst-order --regions`|
|120 members run on 4 cores|on schedule|The longest gaps of two runs were 2.3 and 2.5 s (`11c5aee`)|`taskset -c 0-3 bench --uplink none --rounds 120`|
|trips take 1 s, and 39 are dead|on schedule|The longest gap was 2.3 s (`f72e72e`)|`bench --delay 1s --down 39 --rounds 210`|
|the lookahead|11 minutes; aim for 5|It is 6 min 22 s, so **the aim is missed**|`go test -v ./internal/schedule`|
|240 members, with 79 dead|all promises, and no warning|The longest gap was 2.2 s, and `genesis` gives no warning (`da3ae2d`). Bias was not tested at this size|[on 4 machines](machines.md#larger-committees)|
|240 members, with 79 attacking|all promises|All rounds were right, and the longest gap was 2.5 s. Only 53 s were left sealed at the worst (`5a954c8`). Today's default lookahead is shorter, and does not outlast 79 in a row|[on 10 machines](machines.md#larger-committees)|
|the schedule is regained after a halt|report it|After an hour's halt it took under 12 minutes, on a build with a lookahead of 354 s. A day's would take under 5 hours (calculated)|pause 40 members for an hour|
|the brief's literal protocol|it runs|The raw form ran at 120, and with one round an epoch at 13 (`e455743`)|`bin/tallylab bench --form raw --rounds-per-epoch 1`|
|a model of the voting rules|every state is safe|It holds for small committees, also across handovers, and catches each weakened rule|`.ci/run model`|
|simulated faults|100,000 schedules|One recovered too slowly, and was [mended](../simulation.md). The others passed (`91d4ce1`, `f72e72e`)|`go test ./lab/sim -run TestSchedules -timeout 0 -seeds 1-100000`|

## Delivery
Version 3 ran on one machine of 32 cores, at `b1c1cc6`, three times. [Its page](speed.md) has every run, and [another](delivery.md) has those of versions 1 and 2.

|claim|target|version 3|
|---|---|---|
|a read's p99 at a mirror with cores for both its reads and its waiters|15 ms|**Missed:** 48 to 145 ms, and 24 to 28 in the median round (`0c7d085`). Letting reads go on during a broadcast missed too, and made rounds later|
|lag with no load, p50 and p99, behind 40 upstreams|15 and 30 ms|11.2 and 15.1 ms at worst|
|a mirror's CPU a read, on 32 cores|1.15 times nginx's|0.67 to 0.76 times, much as version 2 there (`2726282`)|

[With the 40 upstreams that outlast any 39](upstreams.md), on five machines, the lag with no load was 14 to 17 ms at p50 and 24 to 27 at p99 (`89fc796`), which is as with three on those machines.
When 39 of the 40 failed at once, one round was about 0.3 s late.

A read costs a mirror [0.8 to 1.03 times nginx's CPU](../event-loops.md) on 4 or 8 cores, plain or over TLS. [On several machines](machines.md), a million reads a second
were all answered, and 500 members kept their clients on time. Three targets were **missed** there. Waiters in far regions needed 1.5 to 1.8 times the shortest possible trip, where 1.3 and 1.5 were wanted.
When 40,000 clients reconnected at once, the slowest delivery took 2.3 to 3.9 s and not 1. And when a mirror fell silent, it took over 500 ms in one run of three.

## Crowds under faults
These ran 40,000 shipped Go clients over TLS, against ten mirrors on machines of their own. [Their page](storms.md) has every run. No client gave a wrong, repeated or misordered round.
Each figure is from one run with the whole crowd. The hour is of `4649b34`, and the other new figures are of `1a23ab3`.

|claim|target|clients that poll (`43095a1`)|two streams, which [were replaced](../bugs/G8-two-streams.md)|
|---|---|---|---|
|the longest wait in an hour of random faults|under 5 s|not run|**Missed:** 7.5 s in one round, which the beacon made 4.4 s late while 39 members restarted on one host. Otherwise 4.85 s. 923 other reads of 29 million failed|
|one mirror dies, hangs, lies or holds rounds back: the slowest client|250 ms later than in health; no read fails|0.3 to 2.1 s, against 0.45|0.53 to 0.61 s, against 0.45, and no read failed. **A death just after late rounds took 1.2 s**|
|the crowd starts within 2 s|on time in 15 s|16 s|1 s. Clients that read before they watch took 11 s, in a crowd of 4,000|
|handshakes of a new client; for a late round|4; almost none|9.2; 1.4|2.8 on average, but **up to 8**; 0.03|
|a rolling restart: the slowest client|250 ms later than in health|1.7 s|0.59 s. **Three smaller runs missed,** at 0.66 to 0.82 s against 0.23 to 0.31|

## Changes of members, stamps and draws
[All 120 seats were replaced](handovers.md) on five machines while a third of each committee was faulty, with no gap over 2.2 s. That page also lists the
runs on one machine that **missed** their limits on time.

[Plans were registered](draws.md) within two blocks with no fault, and within 305 s while 39 members censored them. A flood of claims and look-ups delayed no round.
[Every line of dieharder's output](dieharder/README.md) for the draws' generator is published.

## History, links, readers and draws
A row that names no commit here was measured at `0e19c3f`. The scenarios among them were repeated at `8cf77e0`, and passed.

|claim|target|result|command|
|---|---|---|---|
|a bit flips on every member|nothing is lost; served again in 5 s|Nothing was lost. Repairs took up to 0.5 s, or 4 s when all had just restarted|`chaos bit-rot live-damage`|
|every data folder is lost|nothing is lost|Nothing was|`chaos restore restore-pending`|
|an empty member returns to 5 million rounds|30 s|It took 1.1 and 2.4 s, at 4 members (`bdea90f`)|`bin/tallylab longchain --dir D --full 2; lab/scripts/return.sh D`|
|an empty mirror does|30 s|It took 77 to 110 ms (`204f6d1`)|`lab/scripts/old-mirror.sh D`|
|a damaged round of that chain is served again|5 s|It took 0.02 s at members, and under 0.8 s at mirrors|those two|
|five years of history open, and are read|5 s; p99 10 ms|At worst 196 ms and 2.7 ms, with only part of the shares on the disk (`71f8666`)|[`experiments/layouts`](../../experiments/README.md)|
|39 members flood with questions, or with TLS key updates|on schedule|The longest gaps were 2.3 and 2.5 s|`chaos askers key-updates`|
|39 members and strangers try to exhaust one, for 30 minutes|gaps of 3 s; 512 MiB|2.3 s and 210 MiB (`78e1c84`), after two runs that failed|[`chaos siege`](siege.md)|
|40,000 clients fetch one transcript|none is refused|None was, over three mirrors (`5fd50b7`)|`bin/tallylab crowd URL PATH --clients 13334`, thrice|
|one address holds every connection|others are served|All 5,000 others were ([journal](../sharing-a-mirror.md))|`go test ./internal/api/...` tests the rule|
|one stranger floods a mirror|lag p99 1.5 times that with none; a newcomer waits 250 ms|**The lag missed in 4 runs of 9,** at up to 89 ms against 38. Newcomers took up to 199 ms (`e4da16e`)|[`lab/scripts/floods.sh`](storms.md#one-stranger-against-one-mirror)|
|a stranger fills a mirror's buffers|2 GiB|695 MiB at most, the kernel's included (`46159d2`)|[`lab/scripts/floods.sh`](storms.md#what-a-stranger-can-pin)|
|mirrors get three times what they can serve|80% of capacity; streams on time|Streams stayed on time. Every place was used, but **reads came to only 59 to 70%** (`2086c69`)|[`lab/scripts/overload.sh`](storms.md#three-times-too-much)|
|39 servers give forged genesis files|no stall|`Dial` took 0.17 s (`5fd50b7`)|`go test ./client -run - -bench At120`|
|stopped agreement is reported|loudly|`status` asked for resumes after 15 s|`chaos all-records-lost`|
|rigged draws and swapped certificates|never accepted|Each known one is refused, or is not called fair ([journal](../rigged-draws.md))|`go test ./draw ./client ./cmd/tallyglass`|
|eight faults are planted in the wiring|each fails a test|Each does (`ec2accf`)|[by hand](../checking-the-changed-tests.md#faults-planted-in-the-wiring)|

## Size
|claim|target|result|command|
|---|---|---|---|
|agreement's code|no larger than version 1's 2,995 lines|**Missed:** 4,342 lines|[counts](../folders-and-names.md#the-products-size)|
|the product's lines|fewer than 19,427|**Missed:** 43,437 in version 2. It was 28,448 before event loops, changes of members and stamps|the same|
|registering draws in blocks makes it smaller|by 2,000 lines|**Missed:** by about 930. The accounts, the fetcher and their mends then added about 780, which left 43,279 (`80a9c0c`). With two streams it is 45,071 (`023d439`)|the same|
|its packages|fewer than 34|**Missed:** 51|the same|
|its linked modules|fewer than 129|48|the same|
