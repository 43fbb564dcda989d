# S4: A paused reader's stream skipped a round

**State:** fixed. **Found by:** a tester. **Test:** `TestAStreamEndsRatherThanSkipARound`

**How it showed.** A reader that was paused for about six minutes got round 169, and then 171. The promise check saw part of one round joined to the next, as R3.

**Cause.** A round counted as served although its write had timed out, and the next was written to the same connection.

**Fix.** `httpd.Conn.Write` refuses every write after a failed one. The stream ends, and its reader resumes from the last whole round. It costs nothing.

**Runs.** The test fails on the old code. In the scene `paused-reader`, none of 22 readers had a gap or a garbled event, and the control is sound. The promise check's step for R3 was not run again.

A second tester read the stream's loop and `Conn.Write`, and saw no way to skip a round.
