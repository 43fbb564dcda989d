# Where the time goes

We could not say where a round's lag went without patching the product. [One machine](probing-one-machine.md) and [five regions](five-regions.md) each needed probes of their own, which were then thrown away.
Operators were worse off: [three rounds came 1.8 s late while the dashboard showed 8 ms](bugs/LR1-dashboard-misses-late-rounds.md).
So each server now notes when each round reached each phase (`internal/phases`). Its metrics, its log and the benchmark's table all come from those notes. Figures are measured unless they are called calculated.

## The first table: the brief's load
All shared one virtual machine of 32 EPYC cores, and nothing had been sped up since e9cccf82. Times are ms after the due time.

    tallylab bench --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s --rounds 30 \
        --mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8

**Lag p99 was 174 ms, where the limit is 36. Over half of the way to the readers is spent waiting, mostly for a core during the broadcast.**
That is run 3. In runs 1 and 2 the host took 12.5% and 8.2% of the machine, and **they failed, by lost reads.** No run had a wrong answer or a missed delivery.

| | run 3 | run 2 | run 1 |
| --- | --- | --- | --- |
| lag: p50; p99 | 57.9; **174.1** | 91.1; 294.9 | 103.4; 540.7 |
| the limit (calculated) | **35.5** | 48.0 | 55.2 |
| which is the quickest way to a mirror's disk | 9.2 | 14.6 | 16.1 |
| plus first copies × µs of CPU, over 32 cores | 40,755 × 20.7 | 40,572 × 26.4 | 40,248 × 31.1 |
| a read: typical; slowest 1% | 5.8; 647 | 909; never | 2,163; never |
| reads lost, of 18 million | none | 1.19 million | 2.83 million |

That limit leaves out the waiters' own reading, which here shares the cores. At [15 µs each](probing-one-machine.md) it adds 19, which makes 54, close to the 57 that profiles gave. It leaves out the reads as well.

A cell has when half, 90% and the last had finished in the median round, and in brackets the last of any round.

| phase | run 3 | run 2 | run 1 |
| --- | --- | --- | --- |
| all members: share released | 1.5, 6.8, 16 (22) | 3.0, 12, 29 (96) | 3.3, 13, 27 (181) |
| active members: shares arrived | 5.5, 9.5, 13 (21) | 9.8, 20, 23 (96) | 10, 19, 23 (221) |
| active members: checked | 11, 19, 24 (41) | 21, 42, 59 (143) | 24, 46, 55 (277) |
| active members: stored | 18, 28, 41 (82) | 34, 60, 73 (151) | 39, 69, 77 (285) |
| all members, most of them quiet: stored | 224, 241, 255 (289) | 230, 253, 277 (327) | 231, 256, 278 (378) |
| mirrors: arrived | 13, 18, 23 (69) | 24, 33, 40 (110) | 26, 35, 46 (191) |
| mirrors: checked | 15, 22, 30 (71) | 26, 40, 63 (124) | 30, 45, 63 (1,235) |
| mirrors: stored | 21, 34, 45 (102) | 38, 65, 84 (164) | 40, 70, 96 (1,243) |
| mirrors: served to rank 0 | 62, 129, 178 (290) | 113, 232, 303 (464) | 113, 252, 382 (1,657) |
| waiters: in the socket | 49, 103, 176 (287) | 79, 172, 332 (463) | 83, 178, 401 (1,458) |
| waiters: verified | 58, 114, 238 (328) | 92, 182, 369 (672) | 96, 191, 455 (1,638) |
| 192 real clients: verified | 56, 88, 140 (195) | 92, 140, 214 (341) | 98, 144, 265 (964) |

Each round was traced to each mirror's readers. A cell has the mean of the quickest 90% of those ways, and in brackets that of the slowest 10%.

| leg | run 3 | run 2 | run 1 |
| --- | --- | --- | --- |
| waiting: the member, for its timer | 2.1 (1.8) | 2.9 (3.6) | 4.2 (4.2) |
| waiting: for the others' shares | 3.2 (4.1) | 7.0 (7.1) | 6.2 (12.3) |
| computing: it checks the opening | 3.4 (3.6) | 5.8 (6.1) | 5.7 (6.4) |
| waiting: for a core meanwhile | 0 (0) | 1.0 (1.5) | 1.4 (3.5) |
| disk: the member | 3.2 (4.0) | 5.1 (6.3) | 5.3 (11.1) |
| sending: to the mirror | 2.1 (2.8) | 4.3 (7.3) | 6.0 (14.5) |
| computing: the mirror checks | 1.7 (3.9) | 2.0 (4.2) | 2.4 (9.2) |
| waiting: for a core meanwhile | 0.6 (0) | 1.6 (3.7) | 2.3 (17.0) |
| disk: the mirror | 7.0 (9.5) | 11.8 (22.8) | 12.9 (65.3) |
| sending: to its readers | 12.3 (34.3) | 16.9 (43.6) | 19.0 (61.3) |
| **waiting: for a core meanwhile** | **30.6 (107.6)** | **56.3 (189.0)** | **70.1 (321.1)** |
| up to the 90%: computing, sending, disk, waiting | 8, 22, 16, 55% | 7, 18, 15, 60% | 6, 18, 13, 62% |

The member's CPU time counts from its own share on, so some of its wait for a core shows as computing. The legs on disk include a wait for a core too.

| why the last mirror was last, in rounds of 30, and by how much behind the middle one | run 3 | run 2 | run 1 |
| --- | --- | --- | --- |
| more work: one of the three busy mirrors, with about 5,500 first copies against 1,150 | 26, by 115 | 23, by 196 | 22, by 271 |
| a slower machine: as many readers as the middle one, but slower to send | 4, by 103 | 7, by 135 | 7, by 247 |
| a slower machine: its sync | | | 1, by 1,103 |

No last mirror had a fault, or had lost most in waiting for others. So the machines are busy, and need less to do while first copies go out. The tail is the busy mirrors' extra work.

### After a crash of all mirrors
These are three more runs, with `--faults crash`. The mirrors are killed just before a round, and started again a second later. Times are seconds after that round was due.
The limit is [about 2 s](probing-one-machine.md#a-crash-of-all-mirrors), by calculation. **All three failed, by lost reads,** as e9cccf82 does. No answer was wrong.

| half, 90% and the last | run 4 | run 5 | run 6 |
| --- | --- | --- | --- |
| mirrors: arrived | 3.2, 3.5, 4.2 | 2.7, 3.0, 3.6 | 2.8, 3.4, 3.7 |
| mirrors: stored, and ready to serve | 3.3, 4.0, 4.4 | 2.7, 3.2, 3.8 | 3.0, 3.6, 3.8 |
| waiters: verified | 5.8, 9.3, 12.3 | 4.3, 7.2, 10.4 | 4.8, 7.9, 11.3 |
| real clients: verified | 10.6, 11.3, 12.6 | 8.6, 9.5, 9.8 | 10.0, 10.8, 11.0 |
| a read of that period: typical; slowest 1% | 12.5; 15.7 | 9.3; 10.2 | 11.0; 12.5 |
| a mirror's wait for its own start: quickest 90% (slowest 10%) | 3.0 (3.5) | 2.4 (3.1) | 2.6 (3.3) |
| up to the 90% of mirrors: computing, sending, disk, waiting | 2, 4, 2, 92% | 2, 3, 2, 93% | 1, 5, 2, 92% |
| the last mirror: a fault, its own start, behind the middle one by | 1.1 | 1.1 | 0.8 |

The middle mirror had no reader yet when it got the round. Two thirds of the last waiter's time come after the last mirror is ready, and the notes do not see those dials and handshakes.
**The real clients are about twice as late as the typical simulated waiter.** We do not know why. Unlike those, they hold hearings and check certificates.

## What the notes cost
Runs of e9cccf82 and of the notes took turns. They show no cost, but **the host's share varied far more than any likely cost,** so they could hide one of about 20 ms. By the microbenchmark below, it is under 0.05 ms.

| runs | e9cccf82 | with notes |
| --- | --- | --- |
| 1, 2, 3: the host took, % | 14.6; 11.1; 0 | 12.5; 8.2; 0 |
| lag p99 | 508; 340; 184 | 541; 295; 174 |
| lag p50 | 116; 101; 59 | 103; 91; 58 |
| read p99 | never; never; 959 | never; never; 647 |
| reads lost, millions | 4.19; 1.96; 0 | 2.83; 1.19; 0 |
| a member's CPU for a round, ms | 30.0; 27.6; 23.5 | 28.8; 26.0; 22.7 |
| the mirrors' cores | 12.2; 12.7; 11.6 | 12.3; 12.9; 11.2 |
| 4, 5, 6: the host took, % | 2.4; 1.2; 0 | 0.8; 0; 0 |
| lag p99 of the median healthy round | 270; 176; 158 | 209; 160; 172 |
| from the restart until every waiter was on time, s | 16.0; 12.2; 9.3 | 11.5; 9.4; 10.1 |
| reads lost, millions | 4.94; 4.48; 2.04 | 4.73; 1.74; 3.09 |

## The options
| option | what became of it |
| --- | --- |
| Probes that write to files, with `perf` and each thread's `schedstat` | They tell most, down to the kernel's functions. But they need root, one machine and a patched product, so operators gain nothing. |
| Histograms alone | They cannot say that this mirror had this round from that member, so no round can be traced. |
| A tracing library | Not tried. It needs a collector, and the round's number already joins the notes of all servers. |
| **Notes of the last 512 rounds in memory, served on the operator's port** | Chosen. All that an active member of 120 notes of a round takes 33 µs (`BenchmarkARoundsNotes`, on a busy machine). Counting and logging wait for a beat, 5 s later. |

- **A round has arrived when the member takes up the input that opens it,** and not at the 81st share. Otherwise 39 early wrong shares would make a wait for others look like a slow check.
- **Only an active member counts shares.** A quiet one is sent none, so it would report everybody as missing.
- **Each phase notes the process's CPU time.** That tells computing from waiting for a core, with no reading of `/proc`. The process's other work counts as well, so the waiting that the table shows is a lower bound.
- **The table's limit leaves out the readers' own work.** The servers cannot measure it, and a limit that is too low flatters nobody.

## On real processes
Four members and a mirror ran under Prometheus 2.42, which scraped every 10 s. Two members were paused until 1.8 s after a due time, three times.

| 30 s later | before | now |
| --- | --- | --- |
| the dashboard's lag | 12 ms; one scrape had happened to see 1.04 s | 2 s, which is the top of the bucket |
| late rounds | not counted | 3 at the member and 3 at the mirror, in the phase `arrived` |
| the mean delay of shares, over a minute | not measured | 219 ms for the two, and 2 ms for the third |
| alerts about lag | none | `TallyglassLateRounds`, for both servers |

These lines are from a member that ran, one that was paused, and the mirror. A halt of 90 s, with its backlog, then gave each of them one line more.

    msg="a round was late" round=335 lag_ms=1805 phase=arrived phase_ms=1801 last="[node-2 node-3]" missing=[]
    msg="a round was late" round=335 lag_ms=1813 phase=released phase_ms=1800 stood_still_ms=1058
    msg="a round was late" round=335 lag_ms=1811 phase=arrived phase_ms=1807 last=[http://127.0.0.1:11294]

## Wrong at first
- **A round was late from 1 s on,** which would have kept silent about the 20 rounds of the same trial that came 0.8 s late. The line is now at 750 ms, when a quiet member itself begins to ask. In five regions, no quiet member needed over 616.
- **A paused mirror would have blamed its upstream,** since the round arrives as it wakes. The beat now notes when it oversleeps, and such a line names nobody. Beats are a second apart, so a pause of under 1.2 s may escape that.
- **A backlog was laid to the wrong phase.** After that halt, a healthy member counted three quarters of the late rounds under `released`, because it holds shares back while its pipeline is full. A round that mostly waited for the one before now takes that one's phase.
- **After a crash, the limit came to 1,330 ms,** as it took the product's own restart for the quickest way to a store. Under faults, the table now gives the limit of health.
- **We took a broadcast to use every thread,** which made a small one look as if it waited for a core. It starts a thread for each 64 readers.

## An independent trial
It found six ways to blame the wrong server, or to miss a late one, and all are fixed. The bugs LR2 to LR4 in [the index](README.md) have them.
Paused members, a sync of 1.2 s, a halt of 12 s, a refill and changes of members were named rightly on real processes, and steps of the clock on a fake one.
The notes' CPU time was within 4 ms of the kernel's own count. `served` was within 1 ms of an outside clock in three rounds of four, and 6 ms off in the other.

- The table's limit uses the product's own quickest store and its CPU time for a reader, so a slower product raises its own limit.
- A pause that ends within 770 ms of the due time can still be laid to the upstream, and a newcomer with no seat logs one late round.
- The histograms leave out a backlog's rounds that have no notes. By reading, shares sent early across a handover may hide their sender's lateness.
- A renamed member, a real step of the clock, a real flood, a late round at a relay and Grafana itself were not tried.

Later ranks and leases have no notes yet. A sync's wait for a core cannot be told from its wait for the disk, nor a hop's from the network.

## What the metrics of a round count
Each server notes when each round reached each *phase*. A member's own share is `released`, and enough shares or the opening have `arrived`. The round is then `checked`, `stored`,
and `served` to long polls and to streams of rank 0. The notes of the last 512 rounds are at `/debug/rounds?from=ROUND` on the metrics port. About 5 s after a round, they give these:

| metric | what it counts |
| --- | --- |
| `tallyglass_round_lag_seconds` | A histogram of the time from the due time to each phase. Rounds that were due before the process started are left out. |
| `tallyglass_late_rounds_total` | Rounds that were served over 750 ms late, by the phase that took longest. A backlog counts under the phase of its first round. |
| `tallyglass_member_share_delay_seconds` | A histogram of when each member's share came, right or wrong, and even if the round had opened. Only a member with readers gets all shares, and counts them, from 5 s after its start. |
| `tallyglass_member_shares_missed_total` | Shares that had not come by then. |

`tallyglass_slips_total` counts slips by their outcome, and `tallyglass_postmark_seconds` times those that succeed. A member also has `tallyglass_slips_signed_total` and `tallyglass_wrong_slip_signers_total`, and logs who signed wrongly.

`tallyglass_head_start` is 1 while a member sends early shares, and `tallyglass_rounds_unmasked_total` counts the rounds that it opened with them. Only a member with readers does so, and not if another passed it the opening first.
The notes of such a round have `unmasked`, and `masks_ready_ms` says when its early shares had been checked.

A late round also gets [a line in the log](../docs/RUNBOOK.md#tallyglasslaterounds). A backlog gets one for its first round, and then one a minute, as does any lateness after ten lines. `unlogged` counts the rounds between.
