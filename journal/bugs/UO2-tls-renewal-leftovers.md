# UO2: A TLS renewal doubled the key's file, and `health` could not read two keys

**State:** fixed. **Found by:** a tester. **Test:** `TestSetupNeverLeavesAMirrorWithoutAPairOfCertificateAndKey`

**How it showed.** Five renewals that named the installed `key.pem` left 32 copies of the key in it. And after a renewal that was killed between certificate and key, `health` failed a mirror that was serving.

**Cause.** A renewal first adds the new key to the old one, so that the mirror can start wherever it stops. It then read its source, which was that doubled file. `health` took only the file's first key.

**Fix.** A key that the file has is not added again. `health` pairs certificate and key with the server's own function.

**Cost.** None.
