# Why overloaded clients did not recover

These mends have been replaced by [two streams](following.md) and [a pool of connections](go-driver.md). Their code is at commit bcfa001.

**Problem.** After [the rule against stampedes](spare-connection.md#the-stampede), 2,000 clients that shared two cores with their mirrors still fell
behind when every connection was cut, and stayed behind. The cause had gone, and the load in health was under half of the cores. So the clients' own reactions had to be what kept the cores full.

**How we looked.** We ran `lab/scripts/failover.sh reconnect` with everything on one core, and watched the kernel's count of opened connections, a profile, and what the goroutines waited for.
2,000 clients opened about 1,500 connections a second for as long as the run lasted, and almost no read was answered.

## Five causes
1. **The limit of one handshake for each server leaked.** It let one request at a time wait for a connection. But Go's transport dials for every request that finds no idle connection,
   and goes on dialling when that request gets another. It also dials again by itself after a cut. The limit now sits in the dialer, where a dial that is no longer needed never begins.
2. **A slow handshake brought in two more.** After a cut, the client dialled its primary, then its spare, and then a third. But a server that has accepted the connection is more likely busy than dead.
   A running client now gives it 1 to 3 s before it dials another, and 250 ms if it has not been accepted. A connection that is already open is used at once, as before.
3. **Clients threw away connections that they had just made.** One deadline covered both connecting and answering. A new connection goes to the request that has waited longest, so that request soon timed out, which closes the connection.
   The time now starts again when a request has its connection. A small read also runs on after its caller has given up.
4. **Asking a second server doubles the load when all are slow.** A system that is over half full then never drains. So when a second server has been silent for 250 ms too, the client notes how long,
   and waits twice that before it next asks a second. One quick answer ends this, and so do 30 s. It never applies to a round that is awaited on time, and one server alone cannot bring it about.
   A client that has never had a round also gives up its fast waves after its first timeout.
5. **The laboratory made it worse.** Its clients share one chain, so that a process checks each opening once. That held only for rounds that were asked for before they were due. Once the clients were
   a round behind, each made its own check of over 1 ms, as if 2,000 machines had become one. Waits for an overdue round now share their check too. So do reads of the latest round, which we noticed only
   after the runs in the table below.

The TypeScript client has only the fourth mend, since `fetch` shows nothing of its connections. We have not run it under overload.

## What each step gave
These runs had 1,000 clients, 500 reads a second and four mirrors on one core, with the cut 10 s into a window of 50 s. Each row was run twice, beside the other rows. The machine was crowded with other work, so only the large differences mean anything.

| client | slowest delivery | failed reads, of about 25,000 | on time at the end |
| --- | --- | --- | --- |
| before | 45 and 44 s, with over 10,000 missed | 14,906 and 16,726 | no |
| with every mend but the wait for slow servers | 21 and 15 s | 846 and 848 | yes |
| with all | 3.8 and 8.4 s | 0 and 57 | yes |

The case that we began with, 2,000 clients on two crowded cores, now recovers by itself, but slowly: it took 26 s, and 396 of 24,866 reads failed.
[With 40,000 clients](results/machines.md#faults-under-40000-real-clients), neither a reconnection nor a late round starts a collapse now. A reconnection still takes 2 to 4 s, where the target is 1.

**Wrong guesses.** We first took the handshakes for the whole story, and then the laboratory's checks. With only those two mended, 1,500 clients on one core failed as before.
Our first measure of slowness was the time since the last server was asked. Asking a third made that short again, so the client forgot what it had learned. The 3.8 s above is with that measure.

## What it costs, and what is left
- A primary that accepts a connection and then stalls can hold a client up for 3 s, if the client has no open connection to its spare.
- After a cut, the spare may have no connection for up to 40 s, until its next check.
- A request to a server that is slow at both steps can take 10 s to fail, where it took 5.
- **A crowd that starts together on too few cores can still fail for good.** A new client asks every server for the lineage, and those handshakes are not limited. On crowded cores,
  1,500 or 2,000 such clients never got going until reads of the latest round shared their check. After that, one run started well, and another was behind for about 40 s and then recovered.
  But then we filled a virtual machine of 8 cores with eight runs, one on each core, of 1,500 to 3,000 clients that started within 6 s. Four had the old client and four had `a5c98ff`.
  In all eight, over 99% of reads timed out for the whole 60 s. We have no profile of them, and did not check that a core there can carry that load in health.
  The 40,000 clients, with 500 on a core and mirrors elsewhere, started within 10 to 14 s and settled each time.
- A program that passes its own HTTP client gets no limit on handshakes.
