# LD4: Behind a proxy, a stranger's untaken answers had honest readers closed

**State:** fixed. **Found by:** a review. **Test:** `TestBehindAProxyTheReadersNetworkThatLeavesTheMostUntakenLoses`

**How it showed.** Through one trusted proxy's address, a stranger left 100 answers of 40 KiB untaken, against a limit of 1 MiB. The server closed a slow reader that had one answer of 120 KiB on its way.

**Cause.** `trimUnsent` summed the bytes by the network at the connection's other end. Behind a proxy all are one network, so the largest single holders went first.

**Fix.** It sums them by the network of each connection's last reader, as the queues do.

**Cost.** One lock for each request, which nobody else wants outside a trim. It was not measured. Places for connections and handshakes are still shared by the proxy's address, since no reader is known by then.

**What was run.** The test fails without the fix, and passes with it. It was not played through nginx.

A second review found no fault. It was not played through nginx.

A second tester left 5,700 streams from six networks untaken at a real mirror, through one trusted address: it closed 1,342 of them and none of 30 slow readers, of whom it closed 29 without `--proxy`. Through nginx the same flood did not reach the limit.
