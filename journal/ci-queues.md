# CI from queues

`.ci/run` took 47 to 60 minutes on 32 cores, and often failed in tests that a busy machine makes late ([WD1](bugs/WD1-scenario-fails-on-a-slow-machine.md), [WD2](bugs/WD2-race-tests-starve.md)).
[The first attempt](quick-ci.md) overlapped whole stages. This one deals the work into jobs, and asks of each whether a busy machine can fail it.
The aim was 30 minutes, and the goal 20. **Both are missed.** We calculated 30 to 33 minutes, and [the first run](#the-first-run) pointed to 45. [The second](#the-second-run) took 37.

## Before and after

The times before are from earlier runs' logs. Those after are measured on an idle machine with 32 EPYC cores where a range or "measured" says so, and otherwise calculated.

| part | before, minutes | after, seconds | core-seconds |
| --- | --- | --- | --- |
| installing and compiling, from nothing | within the stages | 81, measured once | 1,200, measured |
| `test`, `lint` | 5 | in the queues | 3,750 for the tests, measured on 6 shared cores |
| `race` | 15 | in the queues | 7,400, scaled up from samples |
| `sim`, `model`, `release` | 9 | in the queues | about 11,500 for `sim`, scaled up from over half of its jobs |
| `large` | 6 | 165 to 168, beside the untimed queue | 775, measured |
| the queues, with `large`, `js` and `outside` | | about 790 | about 23,000 |
| `fuzz` | 5, with `js` | about 200 | 5,800 |
| `faults` and its neighbours | 17 | about 680 | about 15,000, and 4,000 of spare schedules |

That is about 49,000 core-seconds, which fill 32 cores for 25 minutes. So only cheaper tests can bring the run near 20: `lab/sim`, the scenarios, and `store`, `client` and `lab/bias` under the race detector.

## The first run

It ran on 32 Xeon cores, with compilers of the lowest priority on four of them, and was stopped after 38 minutes to make room for the next. Times are seconds, and measured.

| stage | before, minutes | began at | took | CPU time | the host took |
| --- | --- | --- | --- | --- | --- |
| `build`, `tools`, `compile` | within the stages | 0 | 43 | 684 | 13 to 17% |
| `lint`; `release`; `evm` | beside the others | 46 | 374; 218; 258 | 186; 491; 178 | 5 to 6% |
| `readme`, on two cores | none | 314 | 225 | 356 | 5% |
| `test` | 5 | 314 | 979 | 3,676 | 4% |
| `race`, which **failed** | 15 | 46 | 1,416 | 11,648 | 4% |
| `model` | 9, with `sim` | 46 | 917 | 1,809 | 5% |
| `sim`, without its spare jobs | | 271 | 1,363 | about 12,000 | |
| `large`; `js`; `outside` | 6 for `large` | 597 | 165; 84; 61 | 727; 266; 114 | 0 to 5% |
| `fuzz` | 5 | 1,634 | 211 | 5,297 | 8% |
| `deploy`; `live`; `bias`; `offices`; `namespaces` | beside `faults` | 1,845 | 45; 52; 175; 187; 54 | 1,167 in all | 0 to 15% |
| `faults`, `web`, `control` | 17 | 1,845 | stopped, after 12 scenarios had passed and none had failed | | |

- **A job that we called untimed had a watchdog.** The simulation takes a schedule for hung after five real minutes. Under the race detector one with thieves needs 169 s of a core, and 167 at `e9cccf82`.
  At idle priority it got under half of a core. The limit stays, and those four jobs are now timed.
- **The queue's last five minutes kept three cores busy, or fewer.** The flaw `hidden-holes` first shows at seed 711, and ran for 1,333 s on two workers. We had taken `no-second-copy` for the dearest, since the trials were cut off before this one ended.
  It now starts first, with eight. The schedules with thieves are dealt out in fours, and two packages got their true lengths.
- **The race detector costs 11,648 core-seconds, and not 7,400.** `cmd/tallyglass` has 2,529 of them, `client` 1,364, `store` 899, `lab/sim` 860 and `lab/storm` 750.
- **Few spare schedules fit in the scenarios' gaps,** since the host often took over 5%. Four of 60 jobs had ended after five minutes, so most run afterwards.

## The second run

It had the machine to itself, and the host took 1% of it. **It took 2,243 s, or 37 minutes, and failed in one job.** All 122 scenarios passed.

| stage | before, minutes | began at | took | CPU time |
| --- | --- | --- | --- | --- |
| `build`, `tools`, `compile` | within the stages | 0 | 34 | 633 |
| `lint`; `release`; `evm` | beside the others | 37 | 287; 182; 214 | 175; 466; 168 |
| `readme`, on two cores | none | 305 | 210 | 353 |
| `test` | 5 | 305 | 892 | 3,634 |
| `race` | 15 | 37 | 1,208 | 11,484 |
| `model` | 9, with `sim` | 37 | 782 | 1,788 |
| `sim`, which **failed**, with its spare jobs | | 37 | 2,206 | 16,585 |
| `large`; `js`; `outside` | 6 for `large` | 633 | 163; 87; 50 | 698; 273; 58 |
| `fuzz` | 5 | 1,245 | 210 | 5,874 |
| `faults` | 17 | 1,455 | 713 | 12,109 |
| `deploy`; `live`; `bias`; `offices`; `namespaces`; `web`; `control` | beside `faults` | 1,455 | 45; 52; 155; 173; 54; 335; 197 | 2,093 in all |

**The failure came from our own mend.** The schedules with thieves now started early, beside the timed tests, where an idle job may get a sixth of a core. One that needs about 47 s met the same watchdog.
We had mended the one job that failed, and not its twins. Those five jobs and the flaw with thieves are now timed too, with no seed or limit changed. Played so beside a full queue, all six passed, in 41 to 130 s.
Other schedules need 11 s at most on average. [The watchdog](#the-watchdog) has since been mended.

**What stands in the way of 30 minutes** is the work itself. It took 56,400 core-seconds, which fill 32 cores for 29 minutes with no gap at all, and the scenarios need gaps.
Cheaper jobs must come first: `sim`, the program's tests under the race detector, and the model.

The next full run passed, in 2,169 s.

## The watchdog

It now counts the time in which a worker ran or slept, and not its waits for a core. A worker that spins or blocks is ended after five minutes, as before.
A review found the one difference: a worker that spins while it is starved lasts longer, and may meet the test's own limit first. The job still fails, but without the worker's stacks.
We first meant to subtract the waits that `/proc/PID/task/*/schedstat` gives. But a starved worker's threads accounted for only 2.5 s of 10, probably since background work runs on threads that end and take their figures along.

## Cheaper jobs that were tried

| idea | measured | why it is not in |
| --- | --- | --- |
| In `lab/sim`, members share the verdicts of ten pure functions: pairings, hashes to the curve, parsing, and the checks of dealings. | 14 schedules took 31.9 s of CPU, not 44.7 (one run each). That would save about 145 s of CI (calculated). | Members would no longer draw their own weights for a check, and the simulation would run other code than the product. It leaves 34 minutes. |
| Profile the race jobs of `store`, `client`, `lab/storm` and `lab/sim`. | Half of their time or more is inside the detector, and no function of ours has over 8%. | There is nothing to mend. |
| Profile `lab/model`. | No function has over 8%. | Likewise. |

## The choices

- **Tests are sorted one by one, from their source** (`lab/testjobs`). A list of packages would go stale. A rule by imports fails both ways, since `client` has 258 tests on a fake clock and about 20 others.
  The first rule took any `time.Millisecond` or `t.Context()` for the real clock, and any variable called `net` for the network: `store`, `agree` and `lab/storm` all came out timed.
  The second missed tests whose waiting is inside the product, such as those of `devnet`. So a package that uses the network is now timed outside bubbles.
- **A package's last job skips what the others ran.** So no test can be missed, whatever the sorting overlooks. Before, a script compared the logs with a list.
- **Untimed jobs yield, and timed ones are not pinned.** Warm-ups, loads and thread counts are computed from the cores that a process sees, so pinning would have changed them.
  The untimed queue has idle priority and keeps off 8 of the 32 cores. `large` passed three times of three beside it, with the cores full of simulations and compilers.
  Idle priority can starve a job: on 6 cores full of ordinary work, 500 empty jobs took five minutes. So a smaller machine runs the queues in turn.
- **Fuzzers keep the machine to themselves.** We thought of paying them in CPU time and queueing them. But Go takes an input that lasts 10 s for a deadlock, which starving would cause.
- **Each planted flaw is a job with two workers.** Most show within 50 schedules, so 32 workers mostly ran schedules that were thrown away. The 45 that ended in time cost 2,300 to 3,000 core-seconds with their builds.
  The dearest, `no-second-copy`, takes five minutes, so flaws start early.
- **Scenarios are admitted by cost,** two cores for one that changes its committee and two thirds for another. The next starts 1.5 s later for each such core.
  A warm-up still counts on two cores, as it did with 16 places on 32. Their files stay on the disk, since slow flushes are part of what they meet.
- **Three quarters of `TestSchedules` run in the scenarios' gaps,** eight at a time and at idle priority. That gains about 2 minutes (calculated), and has not been tried.
  Compilers beside the scenarios were suspected in WD1, so only these jobs go there. None starts while the host takes 5% or more.

| cores given to the 122 scenarios | 24 | 26 | 28 | 32 |
| --- | --- | --- | --- | --- |
| seconds, calculated from their lengths | 740 | 678 | 636 | 570 |
| most at once | 36 | 39 | 42 | 38 |

We played 54 runs on 28 cores, beside `offices` and `control`. All passed in three trials of three, in 213 to 255 s, with the host taking nothing. `draws` lagged by at most 0.06 s.
**But they used about 0.7 cores each, where samples on two cores had shown 0.3 to 0.4.** Perhaps idle threads spin when cores are free. We took 26 for slack. No trial had a host that took much.

## The README's command

`go test ./...` needs 3,750 core-seconds, or over half an hour on two cores. To fit five minutes, nine tenths of that would have to skip itself, and a contributor who tests one package would silently get a part of it.
So the README names packages: the libraries but for `client`, the cryptography, the formats and agreement. That took 218 s on two cores, with its files in memory and the host taking 22% (measured once). `go test ./...` still runs everything.

## The review

A reviewer who had not written the change counted what each script plays. The last column has the other changes of that day merged in.

| | e9cccf82 | after | with the other changes |
| --- | --- | --- | --- |
| Go tests, each plain and under the race detector | 2,017 | 2,036 | 2,092, each in exactly one job of either kind |
| schedules on 32 cores | 4,194 | 4,194, and 40 of `TestGuard` | the same |
| schedules on 2 cores | 339 | 339, and 10 of `TestGuard` | the same |
| planted flaws, each with seeds 1 to 5,000 | 46 | 46 | 49 |
| fuzzers, by the same formula for their time | 52 | 52 | 53 |
| scenarios, with the same arguments and warm-ups | 122 | 122 | 122 |

The linters are the same. **Each kind of failure was planted, and failed the run:** a test, a panic, a `TestMain`, an example, a seed of a fuzzer, a race, `os.Exit(0)`,
a test that does not compile, a new package, a killed test, job or worker, a list of jobs that breaks off or is empty, a misspelt queue, and a pattern that fits no schedule.
A second reading of the tests' source, with the bubbles cut out, flagged over 200 untimed tests. Those that were then read had no real deadline, but not all were read.

The review changed these things:

- **More tests keep the disk:** the program's own, which cuts commands short and makes ticket offices, and the packages that lock files. So does the README's command, since its users have one.
- **Installers no longer queue up.** On a new machine each early job would have run `apt-get update` in its turn. And `lint` could have met a tool that was unpacked but not yet set up.
- **The simulation is linked once,** and not in each of 181 jobs. A `go test` that runs nothing took 2.8 core-seconds (measured), so this saves about 500 (calculated).
- **Untimed race jobs are twice as long,** which leaves 182 race jobs of 232. Each links for 3.7 core-seconds, and makes its fixtures again: 3 in `store`, and up to 18 in `client` (measured). That saves 300 to 500 (calculated).

**The sum above is too low, by 2 minutes or so.** Its 23,000 for the queues hardly covers `test`, `race` and `sim`. But `model` used 1,950 core-seconds, `release` 517 and `js` 266 (measured on a crowded machine).
No large waste was found. Under the race detector, `store` spends its time in the product's own reads after each power cut, and `lab/bias` plays real cryptography.
Leaving the arithmetic uninstrumented would save most, but would hide races on shared points, so we did not.

Three conditions changed and stay so. Go's limits on a test program's time now hold for each job; they catch hangs, and no promise rests on them.
Race jobs without a fake clock have all threads, which lets more races show. And CI no longer runs the literal `go test ./...`, so it does not show that each package fits Go's ten minutes in one process.

## A port that was not free

One run failed in `outside` alone, since its relay could not listen. The script chose a port from 10200 up, and said that no devnet takes those. But devnets begin at 10100, and one had it. The relay's port now lies below that.
