# Goroutines or event loops

**Problem.** With a goroutine for each connection, a read cost a mirror 1.2 to 2.6 times nginx's CPU, and the more cores it was given,
the worse that became. Over TLS a broadcast could only wake each waiter. And 40,000 clients that connected at once took 22 core-seconds,
during which a round came up to 2.8 s late.

All figures here are from 8 Xeon cores of a busy virtual machine, over loopback. Runs of the same build differ by up to a third, so
the sides of each comparison were run in turn.

## The two designs

Both have the same HTTP code and the same broadcast, and differ only in who waits for a socket.

- **Goroutines** (`experiments/goroutines`). Each connection has one, which sleeps in Go's own poller between requests.
- **Event loops** (`internal/httpd/socket`). A worker takes up to 32 ready sockets from an epoll set, and answers each in turn. A handler
  that must wait keeps the goroutine, and a new one takes over the rest. So handlers and `crypto/tls` are still written as blocking code.

gnet and nbio would have meant writing every handler as callbacks, and neither drives `crypto/tls` itself. We did not measure them.

`lab/scripts/reads.sh uneven` gives one mirror a quarter of the full load for 12 s: 75,000 reads a second, twice as dense after each due time, and 10,000
waiters. The generator shares the mirror's 8 cores. The plain rows are three runs each (two for the last), and the TLS rows one. Reads were
still answered during a broadcast when these were made.

| | CPU, core-seconds | peak memory, MiB | read p99, ms | delivery p99, ms |
| --- | --- | --- | --- | --- |
| **event loops** | **10.3 to 12.4** | **77 to 80** | 7 to 16 | 37 to 46 |
| goroutines | 27.6 to 30.8 | 120 to 125 | 11 to 24 | 38 to 51 |
| the server before this work | 29.0 to 31.4 | 217 to 229 | 16 to 29 | 42 to 50 |
| **event loops, TLS** | **17.8** | **173** | 34 | 61 |
| goroutines, TLS | 33.3 | 235 | 21 | 53 |

**Choice.** Event loops, for the CPU and the memory. With cores to spare they deliver no sooner, since the kernel's writes are most of that time.

`lab/scripts/reads.sh cpu` has wrk ask for `latest` as fast as it can, on 256 connections. CPU a read, in µs:

| | nginx | the mirror | nginx, TLS | the mirror, TLS |
| --- | --- | --- | --- | --- |
| 4 cores, and wrk on 4 others | 6.4 | 6.6 | 11.2 | 9.0 |
| 8 cores, shared with wrk | 7.1 | 7.1 | 11.1 | 9.4 |
| 32 workers or threads, on those 8 cores | 8.6 | 6.2 | 15.0 | 8.3 |

The last row shows only that more threads add no cost. It was not run on 32 real cores.

**What it costs.** About 600 lines of socket code are ours to keep right, and they need Linux. A handler that waits without calling `Detach` holds
up other readers. And a busy loop naps for 0.1 ms to let requests gather, rather than be woken for each. Sixteen connections that ask without a pause
therefore get 128,000 answers a second, where nginx gives them 234,000. From 64 connections on there is no difference.

## From the upstream's answer to the last waiter

The check of an opening took 0.8 ms, the fsync 0.5 to 1.3, and rendering 0.1 to 0.2. So we did not render the round ahead, as we had planned.
Each write then takes about 8 µs, or 11 over TLS, and that is all the rest.

On two cores a napping loop kept one of them from the broadcast. A loop now notices that others want its core, and yields in place of the nap. With 4,000
waiters and 30,000 reads a second, the last write then came 21 to 24 ms after the due time in most runs, where it had been 22 to 28.

## A crowd that connects over TLS

A handshake that resumes a session costs 0.3 ms, of which over a third is the key exchange that TLS 1.3 repeats. The keys for session tickets are derived
from the certificate's key and the date, so a restart loses no session and there is no new secret to keep. Whoever has that key can pose as the server anyway.
Handshakes compute in order of arrival on three quarters of the cores, and none starts during a broadcast. Giving them every core made reads slower and
delivery no sooner.

We sent 8,000 full handshakes a second at a mirror, for 5 s, while others read and waited. On 4 cores their reads had a p99 of 22 ms, but on 2 cores
it was 210 to 250, because Go lets a goroutine hand its core straight to the one that it wakes. Each handshake now yields first, which gives 11 ms on 4 cores
and 38 to 85 on 2. Deliveries kept a p99 under 60 ms throughout.

On 4 cores (`lab/scripts/reads.sh reconnect`), the slowest delivery took 0.7 s when 6,000 clients reconnected just before a round, and 1.1 s when 10,000 did. The generator
had only 4 cores for its half of the same work, and version 1 took 1.2 s under it, so these are upper bounds and show no gain. They suggest 20 cores for 40,000 in a second.

## What attacks and crowds found

- **Long TLS messages.** `crypto/tls` gathers a message of up to 64 KiB. With 17,500 connections that each stopped just short of that, a mirror took 2.2 GB, and
  2.4 before the event loops. A client may now send 8 KiB for its handshake, and one full record for each request. The worst attack that we then found took 1.3 GB.
- **Idle connections filled the mirrors.** A client keeps about three. When 40,000 came from a few addresses to six mirrors, each newcomer paid for a handshake, was refused,
  and tried the next mirror, while thousands of connections lay idle. A newcomer now replaces one of its own address that has been idle for 3 s. It may not take another
  address's that way, or a hog could close everybody's spare connections.

## Wrong guesses
- Calling the kernel without telling Go's scheduler (`RawSyscall`) should have saved a little on every read. We could measure nothing, and took it out.
- We took the reconnecting crowd's first delay for the mirror's. Much of it was the generator's, which made a post-quantum key for each connection.
