# PR10: The Go client could not reach a host whose name has an umlaut

**State:** fixed. **Found by:** a tester. **Test:** `TestACertificateNamesAHostInPunycode`, `TestClientsMirrorsAndMembersReachAPeerWhileDNSIsDown`

**How it showed.** `get` said "no such host" of a mirror that `audit` read.

**Cause.** `http.Transport.NewClientConn` makes no punycode, unlike a request.

**Fix.** The look-up and the handshake both get the name from `dial.ASCII`. [Dialling](../dialling.md) has the options, the costs and the limits.
