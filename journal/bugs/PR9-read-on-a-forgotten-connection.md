# PR9: A read failed on a connection that a NAT had forgotten

**State:** fixed. **Found by:** a tester. **Test:** `TestAReadOnAForgottenConnectionIsRaced`; "a silent kept connection is raced" in `js/test/node.test.js`

**How it showed.** With one mirror listed, one read failed after 5 s, in both clients.

**Cause.** A dead connection was taken for a dead server.

**Fix.** After 2.5 s the read is raced on a new connection, if the last answer was quick. A mirror that becomes slow pays one handshake for that. [Dialling](../dialling.md) has the options, the costs and the limits.
