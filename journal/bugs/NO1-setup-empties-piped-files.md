# NO1: `setup` installed an empty file in place of one that came by a pipe

**State:** fixed. **Found by:** a tester. **Test:** `TestSetupNeverLeavesAMirrorWithoutAPairOfCertificateAndKey`

**How it showed.** `setup member --peers <(…)` ended with 0, and left an empty `peers.json`. So did a genesis or a TLS key. The server failed at its next start.

**Cause.** The check read the pipe to its end, and the copy then read it again.

**Fix.** `setup` refuses anything but a plain file for the five flags that it copies, before it changes anything. To take pipes, it would have had to put a secret key in a temporary file for the check.

**Cost.** A command's output must be saved first.
