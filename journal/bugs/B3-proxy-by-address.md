# B3: The Go client refused an HTTPS proxy that was named by its address

**State:** fixed. **Found by:** a tester. **Test:** `TestAProxyThatIsNamedByItsAddressIsCheckedAsItself`

**How it showed.** With `HTTPS_PROXY=https://127.0.0.1:…`, `tallyglass get` failed, since the proxy's certificate was not valid for the mirror's name.
The same proxy worked as `localhost`.

**Cause.** The check that [G11](G11-costly-certificates.md) brought in was also made of the proxy. A handshake does not name an IP address, so it took the mirror's name.

**Fix.** A proxy gets TLS's usual check. The mirror behind it gets the bounded one, as before.

**Cost.** None.

**Run.** The test fails without the fix. The real command then read a round through the proxy by both names.
