# KB22: A read failed when busy mirrors dropped its handshakes

**State:** fixed. **Found by:** the promise check. **Test:** `TestAReadOutlivesHandshakesThatBusyMirrorsShed`

**How it showed.** In [a run at 120 members](../results/promises.md), reads failed while the mirrors had only two cores, though their callers would have waited 10 s.

**Cause.** A busy mirror drops handshakes that have waited. The Go client took that for a refusal, and failed every read that waited for that mirror.

**Fix.** Reads keep their turns for another dial, if the server hung up only after a wait (`client.wasShed`).

**Cost.** A read at a server that always stalls and hangs up fails later than it did.
