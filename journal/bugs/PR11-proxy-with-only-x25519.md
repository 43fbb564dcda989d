# PR11: The Go client could not reach a proxy that offers only X25519

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerMayOfferAnyOneUsualKeyExchange`

**How it showed.** The handshake of `get` failed, and that of `audit` did not.

**Cause.** The client offered only P-256 and P-384, to keep handshakes cheap.

**Fix.** It offers X25519 and P-521 too. Go then prefers X25519, which costs a mirror 6% to 13% more for a handshake. [Dialling](../dialling.md) has the options, the costs and the limits.
