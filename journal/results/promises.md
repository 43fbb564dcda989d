# The promises, checked from the outside

[The outside checker](../../lab/check/blackbox/README.md) records what clients and organisers send and get back while members and mirrors fail, and judges the record against 26 promises.
Its page lists those and the faults. It was written from the documents, by people who wrote none of the product. Every figure here is measured, on virtual machines with EPYC cores.

**No client got a wrong or early value, no confirmed draw was lost, and no ID had two plans.** With no more faulty members than are allowed, no wait for a round was longer than 2.7 s.
The runs below kept every one of the checker's promises that they tried. Two other checks failed:

- At 120 members, [second streams kept to their delay](#the-delay-of-second-streams-was-missed-at-120-members) in 98.2% of cases, where the limit was 99%.
- In a trial at 4 members, [a mirror with no upstream left answered 503](#where-the-checker-asks-too-much), which the API prescribes and the checker forbids.

## The runs
Runs A, B and D are of commit `1a23ab3`. Runs C and E are of `b1c1cc6`, which has the same code for members and mirrors, and differs only in the clients and the page.
The checker reads with code of its own, so none of this tests the shipped clients.

Each run was made once at its commit, with the default settings, and went on until every server had served a block from after the last fault. Each mirror knew one more upstream
than may be faulty. Thirty draws began each minute, and every tenth was sent as 200 rival plans through different servers.

| run | members | faults | requests | IDs | different claims | promises that were tried |
| --- | --- | --- | --- | --- | --- | --- |
| A | 7 | all eleven | 192,554 | 158 | 4,562 | all 24 kept |
| B | 9 | renewals and a motion, with faults over each handover; wipes, a kill of all, and old disks | 201,655 | 169 | 4,786 | all 24 kept |
| C | 31 | the same | 1,214,149 | 281 | 7,911 | all 24 kept |
| D | 31 | all eleven | 1,088,153 | 254 | 7,452 | all 24 kept |
| E | 120 | [power cuts, lost disks and lost upstreams](#at-120-members) | 2,194,446 | 483 | 13,668 | all 23 kept |

Runs A, B and D were also made at `b1c1cc6` and at `3da0776`, and those six runs kept every promise that they tried. That makes 7.6 million requests in all.
The servers changed once more, in `0c7d085`, where reads pause for every broadcast. All eleven faults were then played at 7 and at 9 members, and each run kept the 24 promises that it tried.

These were the longest waits. A draw's wait runs from the sending of its claim until a client has its stamp, and is taken only where no fault was near.

| run | a block covers | for a draw, of so many | for a round from any server | for a round from a server that was left alone | for a round after a quorum's return |
| --- | --- | --- | --- | --- | --- |
| A | 20 s | 38 s, of 4 | 2.0 s | 2.1 s | 1.9 s |
| B | 24 s | 49 s, of 21 | 2.0 s | 2.1 s | 0.5 s |
| C | 56 s | 117 s, of 23 | 2.1 s | 2.4 s | 0.9 s |
| D | 56 s | 99 s, of 15 | 2.0 s | 2.1 s | 4.7 s |
| E | 60 s | 139 s, of 193 | 2.6 s | 2.7 s | 2.6 s |

In the six other runs, the longest wait after a quorum's return was 5.8 s, at 31 members.

Each of those claims was in the first block that began 3 s or more after it was sent, and the block after that confirmed it. By the clock that can be a little **more than two blocks' time**,
since the second block has to be agreed and fetched.

Runs A and B shared 4 cores, and runs C and D had 8 each. The commands were `bin/blackbox --bin bin/tallyglass --seed 1`, and then:

- for run A, `--nodes 7`;
- for run B, `--nodes 9 --plan renew,cross,reseat,cross,wipe,kill-all,rollback,calm`;
- for run C, `--nodes 31 --rate 2000 --plan renew,reseat,cross,wipe,kill-all,rollback,calm`;
- for run D, `--nodes 31 --rate 2000`.

## At 120 members
Five machines each ran 24 members on 6 cores, and three of them had a seventh core and a mirror with 40 upstreams. The checker [watched from a sixth machine](../../lab/check/blackbox/README.md#on-many-machines), with
`--plan given,given,given,given,given,given --rate 2000`. Chrony kept the clocks in step, and the largest offset that it logged was 1.2 ms. A power cut here drops every write that was not synced.
The faults were these, in turn:

1. One machine lost power for 20 s, while 15 members on another were paused. That is 39 members and a mirror.
2. Of one mirror's 40 upstreams, 20 were paused and 19 were killed, for 20 s. That mirror was still held to a round every 5 s.
3. The three mirrors were told to stop and were started again, one at a time. The 24 members on the last one's machine went with it.
4. Every member and mirror lost power at once, for 18 s.
5. Twenty-four members lost all but `secret.key`, and a mirror lost its folder.
6. Two machines lost power for 40 s, which halted the beacon. One came back with data folders that were three minutes old, its mirror's among them.

No process ended by itself. The checker did not try handovers, `restore`, flipped bits or lost signing records at this size.

## What streams promise
The checker follows only a plain stream. So in every run a separate recorder kept four more at each server: one in each role with no `count`, a first with `count=1`, and a second with `count=3`.
Its record was judged against [the specification](../../docs/SPEC.md#10-http), by limits that were fixed beforehand. A server was excused from the limits on time, and from
keeping its connections, around its own faults. That recorder is not in this repository.

| what was checked | checks in run E | result in all eleven runs |
| --- | --- | --- |
| Every stream has the same bytes for a round, skips and repeats none, and gives none early. `Last-Event-ID` wins over `from`. | 238,128 | kept |
| The line `retry: 1000` comes first, within 1 s. | 81,526 | kept, but narrowly: the slowest took 0.98 s, in run E |
| A stream is never silent for 3 s, even in a halt. | 320,253 | kept; the longest silence was 2.7 s |
| A heartbeat comes no sooner than 2.25 s after the event before, and never from a server that is 6 s behind another. | 5,032 | kept |
| A stream ends after exactly `count` events, and its connection takes another request. | 80,898 | kept |
| A second stream has a new round within 1 s of the first. | 51,702 | kept |
| In 99% of cases, that delay is from 100 to 250 ms. | 51,702 | **missed** in run E; 99.6% or more in the others |

### The delay of second streams was missed at 120 members
The specification says that a server writes to second streams 120 to 200 ms after first ones. In run E, the reader saw a median of 120 ms, but 902 delays were under 100 ms, and 34 were over 250 ms.

- In the short cases, the first stream was usually late. It came a median of 101 ms after the due time, against 52 ms otherwise, while the second came at 177 ms, against 171 ms.
  No second stream had a round sooner than 140 ms after it was due.
- The long cases reached 418 ms. All were in two rounds at the end, while the checker was asking every server for its whole history.

The likely cause is that the busy machines and their network held packets back. **That is an inference,** since only the reader's times were recorded.

## Standbys, and a mirror that stops
The checker reads at every member, so none is ever quiet, and no standby answers late. One more run, of `b1c1cc6` at 31 members, therefore left the members alone and read at one mirror, which knew 11 upstreams.
It tried what [the guide](../../docs/OPERATING.md) says of upstreams and of stopping, and all of that held.

| what was done | what the readers got |
| --- | --- |
| The three chosen upstreams were paused at once. | One round came 217 ms after it was due, and the next nine within 12 ms. The mirror replaced all but its first upstream. |
| All upstreams but one standby were killed. | One round came after 211 ms, and the next nine within 8 ms. |
| The mirror was told to stop, with 6,000 streams, half a second before a round. | It refused a new connection 0.1 s later, and closed the last stream after 2.4 s. All 3,441 streams that were still open half a second after the round was due had got it. |
| The mirror was started again. | It answered 503 to streams for 0.15 s, and then gave the newest round. |

None of the runs on this page used TLS, a full mirror, a flood, or an upstream that lies. [The other results](README.md) cover those.

## Where the checker asks too much
In a trial of `b9f28a1`, with `--nodes 4 --seed 99 --plan halt --aim 0s --rate 100`, the promise `readable` failed in 136 of 973 checks. The two members that were stopped happened to be the only upstreams
of two mirrors, which then answered 503 for `latest`. [The API](../../docs/openapi.yaml) prescribes that, because such a mirror cannot tell a halt from being cut off.
The checker does not know a mirror's upstreams, so it makes no exception, and it has been left as it is.

## Can the checks fail?
The checker's test doctors real records in 56 ways, and each promise must be broken by at least one. A real record of streams was doctored in 12 ways, and each was caught.
The checker also found two real flaws in the servers, which are mended: see [the journal](../checking-draws-from-outside.md).
