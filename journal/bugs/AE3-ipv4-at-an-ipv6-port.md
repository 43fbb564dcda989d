# AE3: On a port for both kinds of address, nginx took all IPv4 readers for one network

**State:** fixed. **Found by:** a tester. **Test:** `TestNginxTellsIPv4NetworksApartOnAnIPv6Port`

**How it showed.** The shipped nginx was made to listen on `[::]:80 ipv6only=off`, which is one usual way to add IPv6. One IPv4 address sent 1,300 half requests, and a reader from another network was then reset (P50). On a plain IPv4 port such a reader is served.

**Cause.** Such a port gives an IPv4 reader the address `::ffff:a.b.c.d`. Both of nginx's limits counted that by its first 32 bits, which are always zero.

**Fix.** Both count it by its IPv4 /24, as a mirror does. That costs nothing.

**Runs.** The test fails without the fix. The first case, played again, had the other network served.

For another tester, 1,500 half requests from one /24 shut out only that /24.
