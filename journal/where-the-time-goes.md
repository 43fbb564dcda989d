# Where the time goes

We could not say where a round's lag went without patching the product. [One machine](probing-one-machine.md) and [five regions](five-regions.md) each needed probes of their own, which were then thrown away.
Operators were worse off: [three rounds came 1.8 s late while the dashboard showed 8 ms](bugs/LR1-dashboard-misses-late-rounds.md).
So each server now notes when each round reached each phase (`internal/phases`). Its metrics, its log and the benchmark's table all come from those notes. Figures are measured unless they are called calculated.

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

Later ranks and leases have no notes yet. A sync's wait for a core cannot be told from its wait for the disk, nor a hop's from the network.
