# G6: Silent mirrors made reads fail while good ones were idle

**State:** fixed. **Found by:** a tester. **Test:** `TestSilentMirrorsDoNotHoldARead`

**How it showed.** With three of eight mirrors frozen, reads took up to 10 s or failed, and a transcript took 69 s. The promise check found the same,
as R9, and also a new client's read of 3.5 s behind hung handshakes.

**Cause.** A running client asked only two mirrors at a time until they timed out. One that watches had a handshake only every 4 s, and none began
while three others hung.

**Fix.** After 2.5 s a read counts its silent mirrors as failed, and asks all the rest, outside the budget for retries. A first fix doubled them
within that budget, and behind seven silent mirrors it still left reads late in 7 runs of 60. It may then open a first connection to each at once,
which leaves the budget for handshakes in debt. The event `readDial` has a new field for that, `urgent`, in both machines and in `follow.json`.

**Cost.** When all mirrors take over 2.5 s, each read goes to all of them, as far as the client has connections, and it may dial its whole list once.
No crowd has tried that, and `lab/storm` does not model it.

**Run.** The test fails on 023d439, and three of its cases failed with the first fix before it had the debt. With real programs and three mirrors
frozen, none of 9,000 reads failed and the slowest took 2.5 s. The slowest transcript took 2.5 s. The promise check's steps were not run again for
this file.

A second tester read the fix for a read that a silent mirror could still hold, found none, and did not run the real programs again.
