# PR2: The second name server was not reached

**State:** fixed. **Found by:** a tester. **Test:** `TestANewClientWaitsForTheResolverToFailOver`, `TestALookUpOutlivesItsDial`; "a first name server that is silent" in `js/test/dial.test.js`

**How it showed.** The first of two name servers was silent. `get` and `audit` failed, as did a Node client, and restarted members stayed unhealthy for over 45 s.

**Cause.** A dial had 5 s with its look-up, and the resolver moves on after 5 s.

**Fix.** A look-up outlives its dial, and a new Go client does not count it against its server. Node asks the name servers itself meanwhile. [Dialling](../dialling.md) has the options, the costs and the limits.
