# PR4: Node could not reach a distant mirror that had an IPv6 address too

**State:** fixed. **Found by:** a tester. **Test:** "a distant address is not dropped" in `js/test/dial.test.js`

**How it showed.** A mirror was 300 ms away, and the reader had no IPv6 route. Five calls of five failed.

**Cause.** Node drops an attempt after 250 ms if another address is left.

**Fix.** The client opens its own sockets, and drops none until one is open. [Dialling](../dialling.md) has the options, the costs and the limits.
