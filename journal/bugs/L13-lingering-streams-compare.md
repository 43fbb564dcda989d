# L13: Streams that nobody waited on began comparisons of lineages

**State:** fixed. **Found by:** a tester. **Test:** `TestStreamsThatLingerBeginNoComparison`, `TestWaitOnASlowLink`

**How it showed.** About one run of `TestWaitOnASlowLink` in thirty ended in a panic, since requests were still under way 15 s after the Go client's last call.

**The cause.** A stream renewed the comparison with each request, even in the seconds for which it outlasts the last wait. A slow server then held that request for 10 s more.

**The fix.** A stream does so only while a caller waits. Every answer still waits for the comparison that it needs. It costs nothing.

**What was run.** The new test failed without the fix. The case that had shown the bug passed 280 runs of 280 with it.
