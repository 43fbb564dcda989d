# S11: Behind nginx, one network shut every newcomer out

**State:** fixed. **Found by:** a tester. **Test:** `TestNginxCountsAnIPv4NetworkAsOneReader`, `TestNginxLimitsEachReader`

**How it showed.** 19 addresses of one /24 took every place of a mirror behind the shipped `nginx.conf`, and newcomers from other networks got 503.

**Cause.** nginx counted each IPv4 address by itself, and the mirror sees only nginx's. nginx's own errors were also HTML, with no `Retry-After`.

**Fix.** nginx counts by /24 and by IPv6 /32, as the mirror does, and gives its errors the documented form.

**Cost.** An honest network is held to 1,000 requests under way too. 18 networks together can still fill one mirror behind nginx, since the mirror does not learn readers' addresses from its proxy.

**Runs.** The first test fails on the old configuration. In the scene `behind-nginx`, and in its control, all 20 newcomers were served.
