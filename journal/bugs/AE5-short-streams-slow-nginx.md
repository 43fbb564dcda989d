# AE5: Short streams from one address use up nginx's ports to a mirror

**State:** open. **Found by:** a tester. **Test:** `TestShortStreamsFromOneAddressDoNotUseUpNginxsPorts`

**How it showed.** The mirror behind the shipped nginx had an address that is not loopback's, as on another machine. One address opened streams and hung up, 300 at a time. Another network's reads then took over 2 s each, in 2 runs of 2.
With `net.ipv4.tcp_tw_reuse=1` they took 0.15 s in the same flood. No read failed. In the test, which has only 200 ports, the newcomer gets 503.

**Cause.** When a reader leaves a stream, nginx closes its connection to the mirror, and Linux keeps that port for a minute. Beyond 14,000 such ports, each new connection costs a long search, as in [AE4](AE4-short-connections-stall-nginx.md).
By default Linux takes such a port again after a second only on loopback, and only with TCP timestamps. So a mirror on nginx's own machine, as shipped, is safe unless those are off.

**Why it is open.** It was found late, and no fix has been tried. AE4's cure needs many addresses, which only loopback has. A limit on each network's new streams might do, but must be shown not to delay a studio's clients when they all reconnect.
Meanwhile the guide names the two settings that avoid it.
