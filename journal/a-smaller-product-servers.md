# A smaller product: the servers and the Go client

## The problem
At `68920fde` the product had 97,245 lines of Go, against 82,035 at `e9cccf82`, and the aim was 85,000. This page is about `client`, `beacon` and `internal`, without `ops`, `calls` and `sys/version`.
They had 64,375 of those lines. Only a mechanism could go, and no check, comment or feature. No timing, format or rule could change, since the fault scenarios would not be run again for it.

**The aim is missed: these packages lost 101 lines.** All counts are of the files that a Linux build of `cmd/tallyglass` compiles.

## What changed
| step | lines |
| --- | --- |
| `delay.Wake` and `delay.Until` stand for the same two `select` statements in 25 places. | −58 |
| `inbox.Inbox.Serve` stands for one loop in four services. | −22 |
| One parser of a sum of signatures serves the single check and both batch checks. The rule "exactly a quorum, and no other bit" had three copies. | −3 |
| Three methods and a constant had no user, or one test. `keys.Private.Find` was a second `SeatIn`, and its tests now check that. `wire.Contents` is in the test kit. | −40 |
| A mirror hands a claim on by `upstream.Server.request`, like every other request. It now sends `Accept` too, which that route ignores. | −20 |
| Two hand-written copies of `store.Count` and `status.GaugeOf`. | −8 |
| `reveal/service.go`, `member/committees.go` and `mirror/status.go` are split by job. The cost is their imports. | +50 |

## How the rest was searched
- **Repeated lines.** With imports blanked, the only long runs that stand twice in the logic are the arithmetic in G1 and in G2 (`curve/batch.go`, `curve/roots.go`), which have different fields.
  The other pairs are lists of errors, constants, metrics or message fields, or have a few lines.
- **`deadcode ./cmd/tallyglass`** names seven internal functions in these packages. All have users in tests or the laboratory, and all but `Contents` read what is not exported.
- **A count of each name's uses,** from `go/types`, since `deadcode` takes the methods of any type that reaches an interface for live. It found the unused methods. Every field that is never read is part of a key or of a comparison.
- **Reading:** all of `client`, `beacon`, `mirror`, `fetch`, `upstream`, `feeds`, `api`, `httpd`, `keeper`, `lease/udp`, `curve` and `member` itself. Of `order`, `agree`, `mesh`, `store`, `spec` and `reveal`, only parts.

## What looked like one job done twice
| candidate | why it stays |
| --- | --- |
| `multisig.Batch` and `multisig.AllVerify` | One takes a pairing for each message, and the other one for each member. Each loses where the other is used: see the table below. |
| Rings, next hops and frames in `lease/udp` and `keeper` | **A wrong guess.** The keeper already calls `udp.OpenRings`, `ReadRoutes`, `AppendHeaders` and `Checksum`. Its own part is TCP. |
| `share` in `mirror/past.go` | **A wrong guess.** It is 14 lines around `singleflight`, so that a reader takes over a job whose first reader has left. |
| `account.Bucket` and `x/time/rate` | A bucket may be overdrawn beyond its burst, repaid, suspended, and have its overdraft cut. `ReserveN` refuses more than a burst. |
| The ways in which `httpd` picks a network | `fairSet` picks who loses a place, `rota` takes networks in turn, and `turns` goes by past work. `Queue`, `YieldingQueue`, the loans and the handshakes are built on the first two. Merging any changes who is served under a flood. |
| Hearings in `client` and `fetch` | Both drive `hearing.Machine`. The drivers differ in clocks, in when they ask again, and in what they prove. One driver would change timing. |
| `mirror/next.go` and `spec.preparedRound` | The second would put a read of the store between a round's arrival and its check. |
| `client.rememberAside` and `sync.OnceValue` | A wait on a mutex stops the fake clock of `testing/synctest` (by its documents; not tried). |
| `mesh.Config.Self`, `Key` and `GenesisPeers`; `Store.PutTip`, `Chain.LineageJSON` and other shorthands | Only tests and the laboratory use them. They are about 60 lines (estimated), with callers in some 50 files. |

Milliseconds for sums of 81 signatures among 120 fixed keys, on one core of a shared machine. Three runs each, in turn, of a benchmark that was not kept. The noise is larger than any effect of the shared parser.

| sums | `Batch` before | after | `AllVerify` before | after |
| --- | --- | --- | --- | --- |
| 8 | 7.5, 7.2, 8.3 | 6.8, 7.1, 7.0 | 30, 27, 30 | 31, 28, 28 |
| 48 | 37, 30, 42 | 32, 41, 33 | 64, 48, 62 | 51, 53, 67 |
| 256 | 178, 181, 232 | 208, 172, 164 | 158, 150, 135 | 130, 114, 127 |
| 1,024 | 778, 747, 1,041 | 729, 1,151, 645 | 672, 349, 716 | 527, 703, 345 |

A single `Verify` took 1.6, 1.5 and 2.3 ms before, and 1.7, 1.6 and 1.4 ms after. Dropping `AllVerify` would save about 50 lines, and make the certificates of a long history 1.2 to 1.9 times as dear.

**Put back:** `Chain.EpochSize`. The count of uses had left out the module in `experiments`, which calls it.

## What only looks old
| code | why it stays |
| --- | --- |
| Protocol 1 | `e9cccf82` documents `max-protocol` as the way to hold a chain at it, or to go back. So it can be in force at an upgrade. The scenario `upgrade` starts there, and a member also uses it until it has heard a quorum. |
| Streams with `role=second` or `further` | They are in that release's specification and `openapi.yaml`. |
| The file `followed` (`mirror/since.go`) | `e9cccf82` wrote it. Without it, an upgraded mirror's store counts as newer than it is, and members wait for their operators. |
| The marks `unconfirmed` and `unheard.json` | `a16f3d4` wrote them. Each says that a history is not to be trusted until others have spoken, so no conversion at a start can end it. |

## What remains
| packages | `e9cccf82` | now | what stands in the way |
| --- | --- | --- | --- |
| `keeper`, `keeper/handoff` | 0 | 1,715 | A feature: parked streams. |
| `crypto/mask`, `member/parts` | 0 | 746 | A feature: early shares. |
| `member/postmark`, `slips` | 0 | 724 | A feature: postmarks. |
| `phases` | 0 | 508 | A feature: where a round's time goes. |
| `sys/dial`, `sys/sessions` | 0 | 272 | They mend what `net` and `crypto/tls` do in an outage. |
| `crypto/{curve,pvss,dealing,multisig}` | 2,645 | 3,356 | Batch checks, each with a measured gain. |
| `spec` | 3,321 | 3,947 | Slips, and the batch form of each check. |
| `mirror` | 2,060 | 2,672 | Parking, sponsors, and a relay's single rounds. |
| `api` | 2,294 | 2,698 | Seals in streams, and postmarks. |
| `client` | 5,538 | 5,930 | Its rules are timing, which only the load tests can judge. |
| `member/reveal` | 2,246 | 2,564 | Early shares. |
| `member/order` | 4,102 | 4,378 | The rules of agreement. |
| `httpd` | 3,209 | 3,450 | The order of sending, and handing streams over. |
| all others | 30,267 | 31,314 | No package has grown by 200 lines. |
| **together** | **55,682** | **64,274** | |

New packages are 3,965 of the 8,592 added lines. What is left to gain without dropping a feature is in three redesigns: one driver for hearings, a client in layers, and one way to fill a mirror.
They were estimated at 2,200 lines together. Each changes timing, and so needs the fault scenarios and the promise check again.
