# Beside the release, the baseline, Nchan and nginx

Two virtual machines of 32 EPYC cores did nothing else. The first ran `f3f5db5d`, and the second `5422d3aa`, whose code is that of `d04e1be9`. The two commits differ only in one rule of the Go client.
Every run is here, in ms and in the order played. None missed a delivery, lost a read or had a wrong answer. *Stolen* is the host's share of the cores in the window.
[`side-by-side.csv`](side-by-side.csv) has the figures that are plotted.

## The comparison with the release failed
**All 18 runs of the present code that were to alternate with `a16f3d4` gave no figure.** Today's clients cannot follow the release's mirrors, so the common load generator had to be the release's.
It starts members as `tallyglass node`, a former name that `73e65a32` deleted. Our trial had passed, but with a build from before that change, and nobody saw the output until all runs had ended.
The next try must put a wrapper before the program that turns `node` into `member`, and be tried on the very commit.

So the release's runs below stand alone. The only alternate runs are [two pairs at 120 members](../a-members-cost.md), from another machine, with windows of 15 rounds.
The plot of members takes the present code's two marks from those.

## Members, with no load
Each version ran its own `tallylab bench --rounds 12` on the second machine, the release with `--uplink none`. Four clients make 48 deliveries, so the p99 is the slowest.
The lookaheads put a block's work into each window, which a longer window would dilute.

| version and flags | lag p50 | lag p99 | CPU a member a round | stolen, % |
| --- | --- | --- | --- | --- |
| `a16f3d4`, `--members 30` | 9.1, 8.3, 8.9 | 10.5, 9.7, 11.2 | 13.8, 13.4, 13.4 | 0, 0, 0 |
| `--members 120 --lookahead 176s --warmup 14s` | 11.3, 12.5, 11.3 | 14.4, 15.6, 17.0 | 43.4, 44.3, 42.4 | 0.2, 0.2, 0.1 |
| `--members 200 --rounds-per-epoch 43 --epochs-per-block 1 --lookahead 168s --warmup 30s` | 91, 103, 85 | 2,857, 3,792, 3,183 | 77.2, 81.1, 79.7 | 0.1, 0.3, 0.1 |
| `36d4eab`, `--nodes 30`, first on the first machine | 11.3, 10.6 | 15.9, 13.8 | 48.4, 46.2 | 0.3, 0 |
| `--nodes 120 --cap 1 --lookahead 176s --warmup 24s` | 36.4, 34.7, 33.1 | 228, 115, 80.3 | 85.3, 79.4, 77.6 | 0.7, 0.2, 0.1 |

The baseline's stolen share is over its whole run. We did not find out why the release was seconds late at 200 members. The short warm-up may have done it.

## Waiting clients
The release had long polls: `--members 120 --mirrors 8 --warmup 14s --rounds 12`, with a lookahead of 176 s for 1,000 waiters and 172 s for 40,000.
The present code had leases, by [the command for a million](before-the-whole-target.md#a-million-clients-on-leases), with a warm-up of 18 s for the smaller crowds.

| waiters | lag p50 | lag p99 | the median round's p99 | real Go clients' p99 | mirrors' cores | stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| the release, 1,000 | 17.9, 17.2, 17.4 | 1,638, 901, 2,064 | 21.0, 20.2, 20.2 | 482, 19.2, 781 | 0.2, 0.2, 0.2 | 0.3, 0.1, 0.1 |
| 40,000 | 35.3, 35.8, 35.8 | 61.4, 60.9, 64.0 | 60.9, 59.9, 62.0 | 30.4, 37.5, 34.5 | 0.8, 0.7, 0.8 | 0.1, 0.1, 0.1 |
| 40,000, with `--rate 300000 --read-warmup 4s` | 47.6, 54.3, 51.2 | 92.2, 117, 101 | 89.1, 98.3, 94.2 | 54.2, 55.0, 61.7 | 7.7, 8.0, 8.3 | 0.2, 3.4, 1.8 |
| leases, 100,000, first on the first machine | 30.2, 25.3 | 49.2, 36.4 | 43.5, 35.3 | 45.0, 35.0 | 2.8, 2.1 | 0.9, 0 |
| 300,000 | 39.9 | 72.7 | 71.7 | 62.7 | 4.9 | 0.1 |
| 1,000,000 | 89.1, 91.1, 88.1 | 252, 260, 246 | 252, 258, 240 | 106, 111, 86.9 | 13.5, 13.6, 13.4 | 0.4, 1.2, 0.2 |

The release's reads had a p99 of 430, 852 and 1,262. Its runs with 1,000 waiters were slow in only a few deliveries. Their window began soonest after the genesis, so mirrors may still have been starting, but that was not checked.
The million's slowest client took 320, 332 and 324. [Its earlier runs](../a-million-clients.md) had 30 rounds and a busier host, so the gain over those is not shown to be the code's.

## The target at once
This is one run on the first machine, by [these commands](before-the-whole-target.md#the-whole-target-at-once). The machine was 60% busy, and 0.5% was stolen. The faulty members were dead, and none colluded.

| measure | p50; p99; the most |
| --- | --- |
| lag of 250,000 simulated clients, on 7.6 cores of mirrors | 89.1; 207; 364 |
| lag of 48 real Go clients | 77.1; 179; 228 |
| 3,997,247 reads | 4.4; 430; 754 |
| 97,862 draws, each checked again by a player | 29.3; 49.2; 50.4 s |
| lag of the chain for draws, and of a series on it | 64 and 87; 9,069; 9,069 |

## Nchan and nginx
These are µs of CPU on the first machine, of which 0, 1.9 and 0.7% were stolen. The three scripts ran at once, each on cores of its own, and within each the servers took turns.
Reads had `ENGINES= HISTORY=2000`, a body of 1,548 bytes, and three samples a run.

| server | first run | second | third |
| --- | --- | --- | --- |
| nginx | 15.2, 16.0, 15.7 | 20.2, 18.9, 19.8 | 19.3, 19.2, 19.3 |
| a mirror | 20.0, 17.2, 18.3 | 22.9, 20.5, 23.4 | 22.0, 22.9, 23.4 |
| a mirror, any old round | 18.6, 19.0, 18.6 | 20.9, 22.5, 22.0 | 24.8, 25.5, 24.7 |
| nginx, TLS | 29.5, 27.7, 29.2 | 35.5, 39.9, 38.4 | 35.8, 40.1, 43.2 |
| a mirror, TLS | 23.2, 22.1, 23.8 | 32.6, 29.6, 31.3 | 26.9, 30.1, 31.6 |
| a copy on loopback: Nchan; a stream; over TLS | 15.9; 16.2; 12.9 | 18.6; 18.4; 19.4 | 20.0; 18.0; 19.3 |
| a copy across a veth: Nchan; a lease | 15.9; 10.9 | 19.6; 14.7 | 19.7; 17.2 |

A client took 14.3 KB in Nchan, 2.6 on a stream, 8.3 over TLS, and 0.6 on a lease. Opening a plain stream cost a mirror about twice as much as Nchan.
Leases with AF_XDP came last, and had given no figure when our limit of 80 s ended each run.

## Not measured
We did not get to 10,000 waiters, third runs at the smaller sizes, or the target at once with colluders or a larger load.
