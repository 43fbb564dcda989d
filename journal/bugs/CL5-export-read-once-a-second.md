# CL5: The Go client read an export at one request a second

**State:** fixed. **Found by:** a tester. **Test:** `TestABurstAtAnExportThatClosesEachConnectionIsAnsweredInTime`

**How it showed.** A third of 40 reads failed at the guide's own `python3 -m http.server`.

**Cause.** That closes each connection after one answer, and the client dialled once a second.

**Fix.** A server that refuses as a plain web server does is dialled again as soon as it has answered. The 40 reads then took at most 380 ms.

**Cost.** A hostile server can get a handshake for each read, within the usual number of connections.
