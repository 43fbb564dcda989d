# YC2: Over HTTP/2, a Go client's burst fails at a proxy that queues

**State:** open. **Found by:** a tester. **Test:** `TestABurstAtAProxyThatQueuesIsAnsweredOverHTTP2`, expected to fail

**How it shows.** The only mirror stood behind an nginx that passed on six requests a second, and queued the rest. Of 300 calls of `Transcript` at once, all failed over HTTP/2 with "no answer in time", in two runs of two.
Over HTTP/1.1, all were answered within 57 s. No answer is wrong.

**Cause.** An HTTP/2 connection takes as many requests as the proxy allows, here 128, and each has 5 s from when it is sent. So they queue at the proxy, and not in the client's own line, where [G7](G7-burst-of-reads.md) lets them wait.
nginx also counts the requests that are cancelled, so later ones fare no better. This was read, not traced. The test's mock shows it too, and passes over HTTP/1.1.

**Why it is open.** A fix would widen an HTTP/2 connection only while its answers are prompt, as is done with the number of connections over HTTP/1.1.
But streams and hearings share that connection, and must not wait behind reads, so that needs tests under load. No fix was tried.
