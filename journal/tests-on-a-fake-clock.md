# Moving the servers' tests to a fake clock

**The problem.** CI failed now and then because the host took cores away, and a test's mock or member came late
([WR1](bugs/WR1-live-test-server-falls-behind.md), [WD2](bugs/WD2-race-tests-starve.md)). The clock of `testing/synctest` stands still while
anything in its bubble computes or writes. But it also stands still for good if anything waits for a socket, and the tests of servers all did.

**The choice.** `internal/testkit/bubble` has a listener, a dialler and an HTTP client. They use memory inside a bubble and the kernel outside,
and the shared fixtures are built on them. So a test moves by being wrapped in `bubble.Test`, and a script did that for most.
The product got two seams: `upstream.Through` takes a dialler, and a member takes its listeners and its tuning from a `process`.

| option | why not |
| --- | --- |
| Pass `apitest.Wires` to each fixture | Every call of `Start`, `Proxy`, `Get` and `config` would change, in about 200 tests. |
| `net.Pipe`, which `Wires` used | It has no buffer, so two ends that both write would hang. It has no addresses for the limits by network. Not tried on members. |
| A field `Open` in the member's settings, which also turns the tuning off | An earlier trial did that for 11 tests (116 s before and 85 s after, measured once). It is a test switch in the product. |

The package tells a bubble by its clock, which has no monotonic reading. Its tests fail if a later Go changes that.

## What moved

All is measured, with one run each on four cores, while other work had the machine at a load of 50 to 270. Times are of the whole package.
The names of the tests and subtests that ran were compared, and are the same, but for one new test.

| package | tests | on a fake clock | seconds | CPU seconds |
| --- | --- | --- | --- | --- |
| `lock` | 11 | 0 → 8 | 17 → 8 | 9 → 8 |
| `internal/mirror` | 109 | 9 → 83 | 268 → 181 | 140 → 118 |
| `internal/api` | 91 | 0 → 53, and 38 since the review | 99 → 66 | 40 → 36 |
| `internal/fetch` | 65 | 7 → 25 | 116 → 41 | 49 → 46 |
| `internal/member` | 127 | 45 → 88 | 222 → 191 | 407 → 361 |
| `client` | 275 | 258 → 261 | 343 before; not timed after | 390 before |
| `internal/calls` | 10 → 11 | 8 | 1 → 1 | 3 → 4 |

Some of the CPU is saved because `chaintest` now remembers openings. We did not measure that apart.
`client` and `calls` had moved before. `calls` had no test on sockets left, and got one.

**On one crowded core,** the 196 moved tests of the first five packages ran together, as five processes. In their old form 6 failed, all of whole members,
and the last ended after 554 s. In their new form none failed, and the last ended after 376 s. So the gain is in `member`.
The other packages' old tests passed there too. So did 12 of them whose process was stopped for 300 ms after every 30, so for those packages we have not shown a failure that the move prevents.

**Steadiness.** No moved test failed in these runs. Those of `lock`, `mirror`, `api` and `fetch` ran 10 times, and those of `member` 4 times.
The 143 cheapest ran another 30 or 50 times. All that are not skipped by `-short` ran twice with `-race -short -cpu 1`.

## What stays on the real clock

Most of the rest use no clock at all, such as the simulations of `fetch`. These do.

| tests | why |
| --- | --- |
| Those with nginx or UDP, and the client's pauses and examples | They need the kernel, or another process. |
| Ten of `api`: every document, gaps and counts in streams, crowds, hang-ups, stalled readers, TLS and the edges of HTTP | Only a socket reaches the poller, which is what serves on Linux. A connection in memory takes the path of other systems. |
| Four of `api` that serve the page | fasthttp compresses on workers that never end, and those must not start in a bubble. |
| `TestAClockThatWasSlowAtTheStartCountsOnlyUntilItIsSetRight` | It needs a monotonic reading. |
| `TestOnlyAPostOfOneSignedClaimReachesThePool` | Its subtests share one server, and a bubble can have no subtests. |
| `TestAMirrorDoesNotHammerItsUpstreams`, `TestAClientThatIsShortOfCoresAsksNoMoreServers` | They measure real work. A mirror that spun would stop a fake clock, and hang the test. |
| A mirror that lacks the genesis, stops under a crowd, fills the kernel's buffers or speaks TLS | They test sockets. |
| `TestAMemberLooksAfterItsMemory…`, `TestMembersJoinAndMoveWithNoEdit`, `TestACallShowsWhichNamesLeadToOneMachine` | They test the tuning of the process, and the product's own dialling. |
| A tree of mirrors, a restore from two servers, one lock, one link, one call, and the client's hearing, TLS, proxy and switch of protocols | Each package keeps a test on sockets. |
| Those of the guard against old disks: `mirror/followed_test.go`, `fetch/behind_test.go`, `member/restore_test.go` | The guard was being changed. The fixtures work on either clock, so they can follow. They are most of `mirror`'s remaining time. |

## What it costs

**We broke the product in 25 ways,** such as a share that leaves 1 ms early, keys erased too soon, and shorter waits for a first word, an appeal and an outage.
The moved tests caught 20, and tests on the real clock two. Three were missed by the tests that we ran against them, in their old form too:
a mirror that holds no further hearings while it is not anchored, a hearing's `Wait` of zero in a restore, and the fix of [FL3](bugs/FL3-deadline-in-a-hearing.md) undone.

**Members are no longer late by accident.** The five packages' tests reached 17,543 statements before and 17,508 after, with 83 lost and 48 gained (one run each, the old on starved cores).
The lost ones are mostly repairs in `order` and warnings in `monitor`, which only a late member reaches, and the client's own connections under `lock`.
No test asked for those. Members in a bubble also run without the collector's pacing and the pauses of background work.

## What went wrong on the way

- **Two readings of a fake clock can be equal.** `httpd` asks whether a deadline is past, and answered 400 in place of 408. A deadline in memory now ends a wait a nanosecond later.
  A relay forgets the tile that was used least lately, and all were used at once. That test now waits a millisecond between its requests.
- **A wait for a `sync.Once` stops the clock,** as in WR1. One mock now uses a channel.
- **Subtests cannot share a server,** so each fills its own. That made the costliest test of relays overrun a minute, until openings were remembered.
- **The script missed one `upstream.New`,** whose mirror then dialled real ports and heard nothing. In a bubble, use `apitest.Upstream`.

## An independent review

It was of `e9cccf82` against `0a61fcec`, by a model that had not written the change. All figures are measured, with one run each unless said otherwise.

**No test is gone, and no limit, load or seed was changed.** Every changed line of the tests was read. By a search of the sources, no moved test still dials a real port, where a refusal could pass for the wanted answer.
The product's two seams change no behaviour, by reading. The timer that is no longer set is in the fixture, where a read or a write looks at the deadline before it waits.

**Fifteen tests of `api` were weaker, and are on sockets again.** They are those of `stream_test.go`, `hostile_test.go` and `crowd_test.go`. Their subject is connections, and in memory they missed the poller.
We made the poller ignore the deadline of a half-sent request. Every moved test passed, and the old `TestASlowSenderIsCutOff` hung. `httpd`'s own tests caught it only with TLS.
Six other breaks of that path showed no difference between the forms. Two ran out of time in both, on starved cores, which proves nothing. Four passed the new tests and the old ones that were chosen for them:
a compact event written twice, and no `Detach` before a queue, a throttle or a pause. We did not try those on `httpd`'s tests.

**FL3's fix** now has [a test that fails without it](bugs/FL3-deadline-in-a-hearing.md).

**The statements that were lost are mostly chance.** The lists of the first count were not kept, so we counted again, and found 54 lost and 55 gained. `member.go` and `upstream.go`, which had changed, were left out.

| lost | where | covered elsewhere? |
| --- | --- | --- |
| 9 | `order`'s repairs and `monitor`'s warnings | All, by those packages' own tests. |
| 7 | `httpd` and its poller | All, by its own tests. Three are the deadline above. |
| 9 | `registry`, `status`, `history`, `hearing`, `signstate`, `spec` | All, by the tests of those or of other packages that we ran. |
| 10 | `devnet`'s dialler, and `client`'s own connections and line | Those packages' tests were not run. |
| 19 | one to five each in ten packages | Not by the tests that we ran. Most are a request or a call that is cut short. |

Two of the 19 are checks of proofs. One is a handover's hash, in `spec`, whose own tests we did not run. The other is a relay's check of each link to the past, in `mirror/anchors.go`.
A second run of the moved test reached it. With that check removed, `TestARelayTakesNoForgedPastFromItsQuickestUpstream` failed three times of three in each form.

**What stays as it is.** On a fake clock no upper limit counts CPU or disk time. The moved tests' limits are 10 s or more, or wait for a timer, and none is a measure of speed.
The 90 s for claims in `member` counts blocks. Code that spins now hangs its test until `go test` gives up, which is slower to fail, and no easier to pass.
