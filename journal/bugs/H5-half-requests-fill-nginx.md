# H5: Half requests from one address filled nginx

**State:** fixed. **Found by:** a tester. **Test:** `TestHalfRequestsFromOneAddressDoNotFillNginx`, `TestNginxGivesUpOnHalfARequestWithinSeconds`, `TestNginxRefusesBadRequestsWithProblemDocuments`

**How it showed.** One address opened 9,000 connections, and sent only a first line on each. None of 40 newcomers got an answer. The tester also saw that nginx's own 400 and 405 were HTML.

**Cause.** nginx's http block counts a connection against its network only once the whole header has come, and waited 60 s for that.

**A first fix** made it wait 5 s, gave those errors the API's form, and shipped firewall rules that counted connections. That left the bug wherever the rules were not loaded, and nothing told the operator so.

**Fix.** Readers now come in through nginx's `stream` block, which counts a connection as soon as it is accepted, and allows each network 1,200. It hands them on to the http block, which listens only on loopback.
`deploy/nginx.conf` has become a whole configuration, so it also sets `worker_connections`, of which Debian's 768 were fewer than one network may take. Without the stream module nginx refuses to start. The firewall rules are gone.

**Cost.** An operator must install the stream module, and replace nginx's main file. Each reader's connection takes two more of nginx's, and its bytes one more hop. A header must arrive within 5 s.

**The test** now has an nginx of 4,096 connections and 4,800 half requests, in place of 512 and 600, so that it meets the shipped limit. Its newcomer is from another network, as P50 says. It was from the stranger's own address, which no server could have told apart.

**Runs.** The test fails without the limit in the stream block. The tester's script, adapted to the new file and with no firewall, had all 40 newcomers served.
Its control, straight at the mirror, ran out of time on busy cores.
A second tester found that the count holds for IPv6, that TLS and HTTP/2 pass, and that a reader's own PROXY line is refused, but also found [AE1](AE1-nginx-tests-need-more.md), [AE2](AE2-nginx-does-not-start.md), [AE3](AE3-ipv4-at-an-ipv6-port.md), [AE4](AE4-short-connections-stall-nginx.md) and [AE5](AE5-short-streams-slow-nginx.md).
