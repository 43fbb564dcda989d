# L15: A count of connections left no room for the further streams

**State:** fixed. **Found by:** a developer. **Test:** `TestOverloadedMirrorsGetFewHandshakes`

**How it showed.** The case "their answers are slow" counted 25 to 32 connections in 113 runs, and once 35 under `-race`. Its limit was 32, so CI could fail by chance.

**The cause** was in the test. Its limit was set for a client with two streams. Since the fix of [G8](G8-two-streams.md), a client with eight mirrors opens six more by design.

**The fix.** The limit is those six higher, which is the recorded cost of that fix. What it leaves for reads is unchanged, and so are its times and its load.
