# PU10: The Go client ignored a port in `NO_PROXY`

**State:** fixed. **Found by:** a tester. **Test:** `TestAProxyIsChosenByTheServersPortToo`

**How it showed.** `get` asked the proxy for an inside mirror, and failed.

**Cause.** A dial asks the transport's `Proxy` with a URL that has no port.

**Fix.** Each server's transport asks with that server's own URL. The tester's script now passes.

**Cost.** None.
