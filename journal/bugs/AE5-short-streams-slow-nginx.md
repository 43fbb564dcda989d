# AE5: Short streams from one address used up nginx's ports to a mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestShortStreamsFromOneAddressDoNotUseUpNginxsPorts`, `TestLastAnswersToOneAddressDoNotUseUpNginxsPorts`

**How it showed.** The mirror behind the shipped nginx had an address that is not loopback's, as on another machine. One address opened streams and hung up, 300 at a time. Another network's reads then took over 2 s each, in 2 runs of 2.
With `net.ipv4.tcp_tw_reuse=1` they took 0.15 s in the same flood. No read failed. In the test, which has only 200 ports, the newcomer got 503.

**Cause.** When a reader leaves a stream, nginx closes its connection to the mirror, and the end that closes first keeps its port for a minute. Beyond 14,000 such ports, each new connection costs a long search, as in [AE4](AE4-short-connections-stall-nginx.md).
By default Linux takes such a port again after a second only on loopback, and only with TCP timestamps.

The same came of a HEAD of a stream, and of a request that the mirror refuses outright. The mirror closes after those, but nginx had the whole answer, and was quicker about one time in ten.

**Fix.** The mirror leaves nginx no port to keep.

- If a proxy closes first, and has acknowledged every byte, the mirror resets the connection. A proxy is whoever sends `X-Forwarded-For`. That needs no trust, since a liar has only its own connection reset.
- Those two last answers leave in one packet with the end of the connection, so nginx cannot close first.

A limit on each network's new streams was not built, since it would delay a studio's clients when they all reconnect.

**Cost.** Nobody is limited or delayed, and `nginx.conf` has not changed. A proxy's kernel counts more resets. The fix needs a mirror on Linux, and a firewall between the two that passes resets.
A mirror that is full turns connections away as before.

**What was run.** The first test fails without the reset. The second failed without the single packet in 3 runs of 3, though its case for HEAD, which needs a race, did so in only one.
The flood was played for 30 s on loopback with `tcp_tw_reuse=0`, once each way, on two shared cores. Before the fix, 16,405 streams left as many ports taken, and another network's slowest read took 3.7 s.
With it, 50,660 streams left none, and the slowest read took 0.3 s. Nine other kinds of request, 1,500 times each, left no closed port taken. It was not played between two machines.

A second tester's readers half-closed and read late, and lost no byte in twelve cases on Linux. With `X-Forwarded-For`, three saw a reset after the whole answer.
