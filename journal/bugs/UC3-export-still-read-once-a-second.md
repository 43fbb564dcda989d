# UC3: An export was still read once a second if a missing file got a page or 400

**State:** fixed. **Found by:** a tester. **Test:** `TestABurstAtAnExportThatClosesEachConnectionIsAnsweredInTime`

**How it showed.** The server closed each connection after one answer. Sixteen Go reads at once took 17 to 20 s (P35).

**Cause.** The fix of [CL5](CL5-export-read-once-a-second.md) knew a web server only by 404 or 403, though that of [PU12](PU12-missing-files-of-an-export.md) takes more.

**Fix.** Both use one rule. The tester's sixteen reads now take 0.5 s.

**Cost.** A server that gives a malformed round is dialled as readily as one that gives 404.
