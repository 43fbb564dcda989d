# G9: A mirror could write escape codes to the reader's terminal

**State:** fixed. **Found by:** a tester. **Test:** `TestOnlyATrueAndCheapChainOfCertificatesIsAccepted`

**How it showed.** The names in a false certificate reached stderr, cleared the screen and wrote "valid".

**Cause.** `unavailable` copied the text of the handshake's error.

**Fix.** It replaces each character that cannot be printed. It costs nothing.

**Run.** The case "with escape codes" fails on 023d439. The real command printed question marks in their place.

A second tester read the fix for another way for a mirror's bytes to reach an error, found none, and did not run the real programs again.
