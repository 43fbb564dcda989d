# Which HTTP engine

The goroutine for each connection that this entry describes has [since given way to event loops](event-loops.md).

**Problem.** A mirror must answer a read for at most 1.5 times nginx's CPU, and hand a new round to 40,000
waiters on 8 cores within 100 ms.

**Options.** CPU a read in µs, for a body of 1,486 bytes on 4 cores. All measured with `lab/scripts/reads.sh cpu` on an
idle 32-core EPYC virtual machine; medians of three.

| server | µs | against nginx in the same run |
| --- | --- | --- |
| nginx, `return 200` | 14.8 | 1.00 |
| net/http, no logic | 36.0 | 2.43 |
| fasthttp's server, no logic | 21.8 | 1.47 |
| the mirror on fasthttp's server (nginx took 16.2 in that run) | 23.0 | 1.42 |
| **the mirror on fasthttp's parser, with its own answers** | **18.4** | **1.24** |
| Go with no HTTP at all: read lines, write fixed bytes | 16.5 | 1.11 |

The mirror was first built on fasthttp's server. That met the CPU target with little to spare, and missed the
other by far: p99 was 352 ms for long polls and 238 ms for streams. A profile showed that only 30% of the time went
into the writes. The rest was waking each goroutine, building the same headers again, and reading that client's next
request, all while other waiters had nothing yet.

**Choice.** Keep fasthttp's request parser, which is the part that is easy to get wrong. Write the answers
ourselves (`internal/httpd`). Then one *broadcaster* can write the same bytes to every waiting socket, without blocking,
and wake the goroutines afterwards. p99 fell to 135 and 127 ms. A waiter also lost its write buffer: the peak with
10,000 of them fell from 245 to 166 MiB. The other engines stay in `experiments/engines`.

**What it costs.** About 150 lines of connection loop are ours to keep right. They stay small because no request
has a body: one that claims to is refused and its connection closed, so nothing can be smuggled. There is no HTTP/2.
Over TLS the broadcaster cannot write without blocking, so it only wakes each waiter.

**Why not 1.0.** Three quarters of what is left is system calls, and Go with no HTTP at all is at 1.11. Going further
needs an event loop of our own, with TLS on top. We stopped.

**Wrong guesses.**
- A prototype had released 40,000 waiters in 70 ms on plain fasthttp. Its clients did not ask again at once.
- We meant to let caches keep `latest` until the next round. They count in whole seconds, so even `max-age=1`
  outlasts a tick. `TestThroughNginx` fails with it. `latest` is `no-cache`.

## Moving the server into a package of its own

Connections, limits and the broadcast moved to `internal/httpd`, and the routes became one table. That had to cost
nothing. Measured on a busy machine, with a new process for each of 20 runs in random order, a read took a median
13.5 µs of CPU before the move and 13.6 after, and single runs ranged from 11.5 to 16.9. Without its system calls
(`BenchmarkRead`) it took 455 ns before and 444 after.

A first comparison kept one process for each version, and showed the new one about 0.7 µs slower in nearly every run.
That went away when the processes were started afresh, and built from the two commits on either side of the move.
