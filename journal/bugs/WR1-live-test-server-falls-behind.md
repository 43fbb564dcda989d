# WR1: The tests' live server fell behind the clock on a busy machine

**State:** fixed. **Found by:** CI. **Test:** `TestALiveServerNeedsNoDisk`, `TestALiveServerBeginsOnTimeAfterASlowStart`

**How it showed.** Under the race detector, `TestGamesGiveWhatTheLibraryDoes` was told that the next round was 3 s late, and the office of `TestTicketsOutlastLostClaimsAndARestart` stopped selling. The product was right both times.

**Cause.** `apitest.Live` deals and stores each block when it is due. That took 11 flushes, and 160 ms of CPU with the detector, and the offices' tests have a block every 500 ms. So flushes of 50 ms put it ever further behind.
It also began to serve with the rounds that had been due when it began to catch up, however long that took.
CI's log does not say whether its disk or its cores were slow. Slow flushes gave both of its messages, and the same 28 s for the second test.

**Fix.**
- `Live` keeps its store in memory, and returns only once it is on time.
- The tests of `ticket` and `internal/calls` that need a running chain are on a fake clock. `apitest.Wires` joins them to the real API by pipes. Their chains, workloads and checks are unchanged.
- For that, a poller starts a loop's worker with its first socket. One that sleeps in the kernel keeps a fake clock from moving.
- The race stage runs both packages on one thread, for [Q7](Q7-race-detector-crashes.md). It first flushes what the plain tests have left unwritten, since the program's tests have members on the disk.

Failures with `-race -short`, on one core. Flushes were delayed with strace's `inject`.

| test | beside it | before | after |
| --- | --- | --- | --- |
| games | flushes of 100 ms | 5 of 5 | 0 of 5 |
| games | 8 busy loops | 5 of 5 | 0 of 5 |
| tickets | flushes of 50 ms | 4 of 4 | 0 of 4 |
| tickets | flushes of 100 ms | 3 of 3 | 0 of 3 |
| tickets | 4 busy loops | 3 of 3 | 0 of 3 |

**Cost.** The tests of `internal/calls` no longer use the client's own connections, which the program's tests still do.
Those run real processes, so they keep the real clock, and their live servers need a sixth of a core each under the detector.

**A review** ran 23 mutations of the product against the old and the new tests. Only the old ones caught a `/next` that was a round early, since on the fake clock the call fell just on a due time (WV1).
That chain now begins off the second, and the test catches it. Neither set caught four others, in one package's tests: only the first copy is registered, a final stamp does not wait for its round, `Submit` drops its notice, and unsaved draws count as saved.

**A failed attempt.** A draft stopped each server through a `sync.Once` from two goroutines. One that waits for a mutex stops a fake clock too, and the test hung.
