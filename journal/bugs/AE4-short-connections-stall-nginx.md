# AE4: Short connections from one address stalled nginx, on a machine without TCP timestamps

**State:** fixed. **Found by:** a tester. **Test:** `TestShortConnectionsFromOneAddressDoNotUseUpNginxsPorts`

**How it showed.** With `net.ipv4.tcp_timestamps=0`, which some guides to hardening ask for, one address opened and closed connections, one at a time. After 42,000, in about 25 s, every newcomer timed out (P50), in 2 runs of 2.
With timestamps, or with the file as it was before the fix of [H5](H5-half-requests-fill-nginx.md), all were served.

**Cause.** That fix hands each reader on over a new connection on loopback. Without timestamps, Linux keeps such a connection's port for a minute after it has closed.
Once half of the 28,000 ports between two addresses are taken, it searches them all for each new connection, and nginx does nothing else meanwhile. There were three pairs of addresses.

**Fix.** Readers are handed on from a hundred addresses in turn, to one. That makes room for 1.4 million, and Linux by default remembers far fewer closed connections (262,144 on the test's machine).
A Unix socket would need no ports, but its file would keep nginx from starting again after a crash.

**Runs.** The test fails without the fix. The first case, played again, made 113,000 connections in 50 s, and every newcomer was served at once. [AE5](AE5-short-streams-slow-nginx.md) is the same fault on the way to the mirror.

For another tester, without TCP timestamps, 70,000 short connections in 14 s delayed no newcomer by over 2 ms.
