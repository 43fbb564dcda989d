# N3: The Go client refused honest mirrors whose certificates had large keys

**State:** fixed. **Found by:** a tester. **Test:** `TestOnlyATrueAndCheapChainOfCertificatesIsAccepted`

**How it showed.** A mirror had a valid certificate with a P-521 key, or an RSA key of over 4,096 bits. Every Go client and command called it unavailable.

**Cause.** The first fix for [G11](G11-costly-certificates.md) bounded the cost of a handshake by refusing large keys.

**Fix.** The client bounds the number of issuers that it tries, and refuses nothing for its size. The case "with large keys" guards that. G11 has the cost.

**Run.** Real mirrors with P-256, P-521 and RSA keys of 6,144 bits were all read, by the author of the fix and again by a second tester.
