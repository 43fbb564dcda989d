# H6: One address behind nginx hid old draws, and could fill the pool of claims

**State:** fixed. **Found by:** a tester. **Test:** `TestNginxLetsNoNetworkTakeEveryPlaceForSearches`, `TestAClaimPassesAStrangersFloodBehindNginx`, `TestOnlyATrustedProxyCanNameAReader`

**How it showed.** One address kept 64 look-ups of old IDs under way through the shipped nginx. `draw find` then succeeded at most 2 times of 20.
The tester read that the pool of claims had the same fault, and the second test bears that out: after a stranger's 1,024 claims, an organiser's was refused.

**Cause.** A mirror shares its queues and its pool among networks, and behind nginx all readers were one network.

**A first attempt** had nginx allow each network 2 look-ups at once. But nginx cannot tell an old draw from a recent one, and that failed ordinary readers: see [FA2](FA2-look-ups-refused.md). It was taken out.

**Fix.** A mirror has the setting `proxy`. A request from such an address counts as that of the last entry in `X-Forwarded-For`, which the proxy itself has written. From anybody else the header is ignored.
The shipped nginx sets it, and the shipped settings name 127.0.0.1. The program by itself trusts nobody, because a proxy that passed the header on unchanged would let a stranger pass for every network.
Connections are still shared by the address at their other end, since a proxy uses one for many readers. nginx limits those itself.

**Cost.** An operator with settings of their own must add `proxy`. Whoever can connect from a trusted address can pass for any network.

**The first test was replaced.** It wanted nginx to pass at most two look-ups to a dummy, which was the first attempt's rule, and contradicts the test of FA2.
It now puts a real server behind nginx, has one stranger send 160 look-ups, and wants the draw to be found.

**Runs.** The first two tests fail if nginx does not set the header. In the tester's script, with a real mirror behind nginx, the draw was found 20 times of 20 in both of two floods.
With the same mirror started without `proxy`, it was found 0 times of 20.
A second tester sent repeated, folded and misspelt headers and escaped line ends through the shipped nginx, and a plain forged one over HTTP/2, and none changed the address that nginx passed on.
