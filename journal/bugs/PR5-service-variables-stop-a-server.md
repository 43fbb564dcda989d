# PR5: The variables of a Kubernetes Service stopped a server

**State:** fixed. **Found by:** a tester. **Test:** `TestTheVariablesOfAKubernetesServiceAreNoSettings`

**How it showed.** Beside a Service named `tallyglass-mirror`, a mirror ended with "no such setting".

**Cause.** Every unknown variable with a server's prefix was taken for a misspelling.

**Fix.** Members, mirrors and relays pass over the variables that describe a Service. [The journal](../fair-to-the-last-piece.md#a-services-variables-are-no-settings) has the options.
