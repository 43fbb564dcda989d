# Making CI quick

The whole of `.ci/run` took 43 minutes on 32 cores, and kept no times. The aims were 30 minutes for the whole, 10 for a quick run, and
5 for `go test ./...` on 2 cores, with every test, seed, scenario and limit as it was. **The last two are missed, and the first is not yet measured.**

## What was measured

`FUZZ_SECONDS=5 .ci/run quick fuzz` ran three times on fdfc03fb, on an otherwise idle virtual machine with 32 cores. The first run had an empty compiler cache, and was
cut off at 840 s. In the third the host kept the cores waiting for 1,904 s in all, against 184 s in the second.

| stage | second run | third run | its slowest packages in the second, in seconds |
| --- | --- | --- | --- |
| `split`, with `lint` beside it | 133 s | 153 s | `client` 120, `lab/storm` 109, `lab/sim` 78, `member` 77 |
| `race` | 415 s | 442 s | `client` 196, `store` 192, `cmd/tallyglass` 152, `lab/sim` 133 |
| `sample`, with `js` (43 and 95 s) beside it | 164 s | 164 s, **failed** | `backlog` 161, `power-cut` 132 |
| the quick run | 712 s | 760 s | |

In the third run `power-cut` failed before any fault: round 1 came 5.6 s late. The cause is not known. The busy host, `js`, and the disk's backlog from
`race` are all suspects. The scenario is unchanged. `js` now runs before `sample`, and the disk is synced first. That adds 43 s (calculated), and has not been timed.

`go test ./...` used 28 minutes of CPU time before these changes (3 cores, shared with a linter's run). **So 2 cores need 14 minutes, however well they are used.**

| package | CPU seconds | wall seconds on 3 shared cores | where it goes |
| --- | --- | --- | --- |
| `lab/storm` | 215 | 77 | simulated crowds; no fixtures |
| `lab/sim` | not profiled | 187 | 90 s for one test's hundred schedules |
| `internal/member` | not profiled | 347 | real members on a real clock |
| `client` | 151 | 180 | 14% in certifying fixtures; nearly every test runs alone |
| `internal/store` | 92 | 92 | under 2% in any fixture |
| `internal/mirror`, `internal/api` | 30, 25 | 81, 66 | mostly waiting |

We had guessed that repeated keys and fixtures were the cost. They are a fifth of a few packages, and nothing in the dearest. Five minutes would mean moving
schedules and crowds out of `go test ./...` into stages of their own, which is a decision about what that command promises.

Later, on the merged code, `faults` took 983 s for its 117 runs, beside the browsers and the other stages that wait. Their lengths add up to 927 s for each of the 16 places,
so no order can gain more than a minute. All lengths are now in `lab/chaos/lengths.go`. On 16 cores `test` took 229 s, and `race` 580 s.

## What changed, and what each gains

- **One queue for scenarios.** Three batches each ended by waiting for their slowest. The queue plays 16 at once, as the first batch did. Only the sample's 16 lengths
  are known, so the rest start first, in their old order. Each result now prints its length, for `lab/chaos/lengths.go`. The gain is not measured.
- **Fuzzers in equal waves.** 34 fuzzers in 16 lanes took three waves of 85 s, the last nearly empty. Now all run at once with one worker each, for the same core-seconds: 182 s for 255 (calculated).
- **Linting and the race detector's build** run at idle priority beside the tests. That hid all of `lint`'s 110 s (measured).
- **Slow packages are split** by `go test -exec`, so Go's own output and limits stay. The script compares the tests that ran with `-test.list`.
  There is no unsplit time from the same machine to compare with. The whole run leaves `test` unsplit, because the README's command must itself be known to pass.
- **A fixture's certificate costs one signature,** where it cost one for each signer. The bytes are the same, as the vectors show. The gain is at most that 14% of `client`, and was not timed.

## What was left alone

- `race` runs its one-thread packages and then the others, about 200 s each. Side by side they might bring the quick run under 10 minutes, but tests on a real clock
  would get new neighbours, and that needs several trials first. On 3 crowded cores `TestALeaverThatWasDownErasesItsKeysAndStops` has failed once.
- `fuzz` and `large` keep the machine to themselves. A fuzzer's work is measured in time, and 120 members need the cores.
- We tried to learn every scenario's length by playing 11 at once on 3 cores, without load. 94 of 95 failed by being late, 88 of them before the third round. A beacon's start needs its cores.

## Linters

typescript-eslint does not accept TypeScript 7, so the linters have a package of their own, `.ci/lint`. Go skips that folder, and with it the Go files that
some npm packages hold. eslint also checks the CSS, since stylelint doubled the packages to install. Nothing lints the Dockerfile, the HTML or the two gnuplot scripts.

## Live chains run apart under the race detector

The command's tests failed twice there, with their chains about 10 s behind. Our first guess was a new test's fake clock, which had put the whole package on one thread. That was true, but they failed again on all threads:
thirty packages of instrumented arithmetic fill every core. Alone they pass in about 145 s on 20 cores, and the member's tests in 80, so the stage now runs those first. That lengthens it, and the whole run.
