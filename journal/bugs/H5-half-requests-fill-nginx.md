# H5: Half requests from one address filled nginx

**State:** fixed in part. **Found by:** a tester. **Test:** `TestNginxGivesUpOnHalfARequestWithinSeconds`, `TestNginxRefusesBadRequestsWithProblemDocuments`, `TestHalfRequestsFromOneAddressDoNotFillNginx`

**How it showed.** One address opened 9,000 connections, and sent only a first line on each. None of 40 newcomers got an answer. The tester also saw that nginx's own 400 and 405 were HTML.

**Cause.** nginx counts a connection against its network only once the whole header has come, and waited 60 s for that.

**Fix.** It now waits 5 s, and `deploy/nftables.conf` allows each network 1,200 connections. Those errors are now problem documents.
nginx's http block cannot bound such connections by itself, so the bug remains where those rules are not loaded. The third test, which is expected to fail, shows that. No test in CI loads the rules, since that takes root.

**Cost.** A header must arrive within 5 s. An operator has one more file to install.

**Runs.** The first two tests fail without the fix. With the rules loaded, the tester's script had all 40 newcomers served. The rule for IPv6 was loaded, and not tried.

A second tester read the change and its tests, and found no fault, but made no run of real programs against it.
