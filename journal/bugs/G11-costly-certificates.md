# G11: Costly certificates made a new client's read take seconds

**State:** fixed. **Found by:** a tester. **Test:** `TestOnlyATrueAndCheapChainOfCertificatesIsAccepted`

**How it showed.** 39 mirrors each sent a hundred issuers of one name, and a read on one core took 4.7 s.

**Cause.** The check of a chain tries every issuer that has the right name.

**Fix.** The client makes TLS's check itself, with only the first four issuers, of which only two may share a name. A first fix refused long chains
and large keys instead. A tester found that it shut out honest mirrors with P-521 or long RSA keys (N3), so nothing is refused for its size now.

**Cost.** A mirror whose chain needs more than four issuers is refused.

**Run.** The cases "too long" and "of one name" fail on 023d439. The read beside 39 such mirrors took 0.6 s. Real mirrors with P-256, P-521 and RSA
keys of 6,144 bits were all read.

A tester read the new check for ways to pass a false certificate and found none, and read real mirrors with those three kinds of key again.

Another found that it refused a proxy that is named by its address ([B3](B3-proxy-by-address.md)).
