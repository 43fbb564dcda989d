# Pushed until it broke

**The questions for many machines.** What breaks first as clients, reads, tickets and members grow, and how far is that from the hardware's limit? Do 300 members with 99 faulty keep every gap under 5 s?
And is it the product or the load beside it that keeps [the brief's load](full-cores.md) from its targets? On one machine the two share cores, so only separate machines can tell.

**No run gave a wrong answer, and no push made the members miss a round.** 300 members with 99 attacking kept every gap under 2.6 s.
On machines of its own, the brief's load lost nothing in a crash of all mirrors, and was back within the required 4 s three times of three. **Its lag p99 still missed,** at 143 to 156 ms, and that time is lost after the mirrors have written.

| pushed | held | broke | what broke | the limit |
| --- | --- | --- | --- | --- |
| clients of 40 mirrors | 40,000; at 160,000 no round was missed, but **0.4% of the reads were lost** | 400,000: 5.6% of the deliveries were missed | the mirrors' places, and the load's cores | 70,000 by the guide, at 20,000 open files (calculated) |
| TLS reads a second, beside 40,000 clients | 900,000, with a p99 of 455 ms | not reached | a busy mirror's tunnel was at 0.95 of a core | the mirrors took 24 of 145 cores |
| plain reads a second, on 16 cores | none of the three | **750,000:** 2% were lost, all at one core | the mirrors' cores | about 1.1 million |
| tickets a second, from 120 offices | 40,000, with a p99 of 9.19 s | not reached | | 9 s; members work for each slip, and not for each ticket |
| unlisted offices | 120 | **1,200: 99% of the tickets failed** | the quota, or the members' cores | 240 slips a second, of which under 9 were served |
| members, a third attacking | 300 | not tried; [1,000 failed](three-hundred-members.md) earlier | | |

The product was that of 68920fde, and the laboratory that of 74d5188f. These are all the runs that were made, each once unless it says so. Times are in ms.
The machines were those of [the whole target](the-whole-target.md#the-runs), with their tunnels, and hosts took up to 42% of one. Each run is laid out by its command, and then played as there.

## The brief's load, on machines of its own
There was no distance. Thirty machines had the members, three of 8 cores the busy mirrors, 21 of 3 cores the others, and 25 of 4 cores the load. The reads had four times the default connections, [since a tunnel's round trip is long](the-whole-target.md#the-runs).

    tallylab bench --dir run --members 120 --uplink none --lookahead 166s --warmup 20s --hosts ... --mirrors 24 --mirror-hosts ... --load-hosts ... \
        --rate 300000 --waiters 40000 --shipped --clients 8 --busy 3 --connections 12000 --read-warmup 4s --spells healthy=30,crash=10

| | required | [on one machine](first-copies-first.md), earlier | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- |
| lag: p50, p99 | p99 115 | 112 and 121 | 47, **156** | 45, **154** | 44, **143** |
| the limit | | 57 | 26 | 26 | 24 |
| read: p50, p99, with none lost | p99 300 | 803 and 1,065 | 7.4, **307** | 8.1, **328** | 7.5, 287 |
| after the crash, every waiter is on time | 4 s | [5.4 to 9.7 s](back-after-a-crash.md) | 3.4 s | 3.3 s | 2.8 s |
| reads lost in it | none | 1.1 to 3.4 million | none | none | none |
| the slowest of 192 real clients in it | | | 3.8 s | 2.5 s | 1.7 s |
| the mirrors' cores | | 12 | 11.7 | 11.7 | 11.5 |

In run 1, most members stayed active, probably since they had linked up just before the delays were taken away. A phase has when half, 90% and the last had finished in the median healthy round, and in brackets the last of any.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| mirrors: stored | 16, 25, 37 (89) | 12, 20, 33 (51) | 13, 21, 31 (71) |
| mirrors: every first copy written | 32, 48, 65 (107) | 26, 42, 60 (80) | 27, 42, 53 (85) |
| the last real client: verified | 60 (108) | 53 (87) | 51 (80) |
| waiters: in the socket | 44, 103, 246 (283) | 41, 97, 242 (401) | 41, 85, 227 (291) |
| waiters: verified | 47, 107, 258 (328) | 45, 101, 246 (410) | 45, 89, 236 (295) |
| computing, sending, disk, waiting, in % | 9, 32, 12, 47 | 13, 34, 14, 39 | 12, 35, 13, 41 |

### The product or the load?
| row | what stands in the way | the measurement |
| --- | --- | --- |
| the crash, and its lost reads | The load, on the same cores. | The same product met both in five crashes of five, counting the whole target's two. It had 87 or more cores for its mirrors, where one machine has 32 for everything. |
| all start at once | The same. | With `--together`, in five regions, all 40,000 had their first round within 1.7 s, and nothing was lost. The goal is 3. |
| lag p99 | Not the mirrors, but **no run shows 115.** | In all 90 rounds, every mirror had written every first copy within 107, and every real client had verified it within 109. The waiters' copies then took about 180 more to reach the last socket. |
| read p99 | Probably the tunnels. | Mirrors' processes used an eighth of their machines. A busy one's tunnel took 0.8 of a core on average, so twice that in the burst would be too much: none ever took over 1. |
| plain reads | **The product.** | See below. |

The waiters' copies share a tunnel with the reads' answers, and the real clients' do not. We did not measure inside the tunnels, so this blames them only by ruling out both ends. Only real network cards can settle the lag and the read p99.

## Clients
    tallylab bench --dir run --members 120 --uplink none --lookahead 166s --warmup 24s --sites 5 --hosts ... --mirrors 40 --mirror-hosts ... --load-hosts ... \
        --shipped --busy 1 --clients 1 --connections 40000 --read-warmup 8s --rounds 15 --waiters W --rate R

| waiters; reads a second | lag: p50, p99 | at real clients: p99 | deliveries missed | read: p50, p99 | reads lost | mirrors' cores | the load's machines, busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 `--together`, for 8 rounds; 300,000 | 81, 901 | 91 | 0 | 6.6, 128 | 0 | 21 | 56% |
| 40,000; 900,000 | 90, 236 | 100 | 0 | 13, 455 | 0 | 24 | 66% |
| 160,000; 300,000 | 126, 492 | 93 | 0 in the first 12 rounds, [which alone were counted](the-whole-target.md#failures-and-wrong-guesses) | 25, 7,143 | **33,775** | 24 | 71% |
| 400,000; 300,000 | 549, never | 125 | **338,501** of 6 million | 2,064, never | **657,128** | 46 | 98% |

A process could open 20,000 files, so a mirror had 18,500 places, and not the default 38,000. The guide then allows 13,900 clients to list one, which is 70,000 in five regions.
At 160,000 every mirror was full, and closed surplus streams for newcomers: 13,000 connections were made anew each second. Everybody still had every round, but reads waited in the load, and those that were lost never left it.
At 400,000, a region's 80,000 clients and 8,000 readers shared 148,000 places, which is under two streams each, and dials ran at 50,000 a second. The load's own cores were full too, so **that row is no clean limit of the product.** No mirror took over 514 MiB.
The real clients had connected first, and missed nothing.

## Plain reads
Sixteen machines each had a mirror on one core, and its load on two others, or three in the last run. They used loopback, so no tunnel was involved, but a write also pays for the receiver's side. A reader had no other mirror to go to.

    tallylab bench --dir run --members 120 --uplink none --lookahead 166s --warmup 30s --hosts ... --mirrors 16 --mirror-hosts ... \
        --cores 0,1,2 --list 1 --burst 1 --clients 1 --read-warmup 4s --rounds 15 --rate R

| reads a second | the mirrors' cores; the load's | read p50 | machines with a p99 of 100 or less | reads lost |
| --- | --- | --- | --- | --- |
| 750,000 | 11.7; 13.4 of 32 | 3.4 | 12 of 16 | **470,603,** at one machine whose host took 9% |
| 1,000,000 | 14.4; 15.5 of 32 | 13 | 4 | **135,299,** at one whose host took 15% |
| 1,500,000 | 15.9; 18.6 of 48 | 4,915 | 0 | **7.2 million,** at 14 |

**So a million a second with a p99 of 100 is missed, and the mirrors' cores are why.** A read costs 14 to 16 µs, which fills them to 90%. They answered 39 million in the 35 s of the last run and its grace, or 1.1 million a second.
The machines differed by a factor of 2, from 45,000 to 94,000 each. The report called the load a bottleneck in two runs, since reads waited for its connections. That is wrong when the servers are full, as they were.

## Tickets
The three runs had ten machines for 120 members, so a third of a core for each. Ten had a mirror, and ten the offices and their buyers.

    tallylab bench --dir run --members 120 --uplink none --lookahead 166s --warmup 30s --sites 5 --hosts ... --mirrors 10 --mirror-hosts ... --load-hosts ... \
        --clients 1 --rounds 20 --tickets T --offices N

| tickets a second; offices | order to result: p50, p99, max, in s | tickets failed | slips missed | a member's CPU a round | members' machines, busy | lag p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000; 120 | 8.07, 9.05, 9.10 | 0 of 199,567 | 0 of 2,520 | 156 | 39% | 92 |
| 40,000; 120 | 8.12, 9.19, **11.92** | 0 of 1,599,804 | 0 of 2,514 | 157 | 38% | 84 |
| 5,000; 1,200 | never | **198,052** of 200,131 | **31,392** of 31,732 | 369 | 90% | 105 |

**We pushed the wrong thing first.** A slip holds all that an office sells in a round, so eight times the tickets cost members nothing. Only the machine of the largest office, which alone had 7,500 orders a second, had results later than 10 s.

**Too many unlisted offices get almost nothing.** They sent up to 600 slips a second, where [the quota](../docs/SECURITY.md) is 240. But only 340 of 31,732 had a postmark in time, so this is [a collapse](bugs/PM1-slow-signer-signs-too-late.md), and not a share of the quota.
Members' cores were 98% full from 250 ms after each due time, when that work may begin. Offices and mirrors then [ask second sponsors](postmarks.md#what-is-left), which adds work.
We had no time to tell whether members with a core each would serve their 240, nor to try listed offices among these. Rounds were not harmed, and offices refused with a clear error.

## Members
Forty machines of 4 cores in five regions had all 300 members, attackers and honest ones together. Each honest one could send 100 Mbit/s, and the lookahead was the default.

    tallylab bench --dir run --members 300 --attack all-and-pieces --sites 5 --hosts ... --mirrors 5 --clients 1 --warmup 130s --rounds 235

**The longest gap at a client was 2.54 s,** and every honest member held every round. The latest that any of them stored one was 1.74 s, so none had a gap over 3.8 s. Lag was 124 at p50, 482 at p99 and 662 at most, where the limit is 99.
The rigged height left 89 s sealed, and four blocks were agreed. A member took 196 ms of CPU a round and at most 214 MiB, and the machines were 35% busy. There was no load of readers or tickets.
