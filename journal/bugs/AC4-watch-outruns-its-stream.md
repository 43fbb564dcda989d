# AC4: A watch could dial for a range that its streams were bringing, and a test failed by chance

**State:** fixed. **Found by:** a tester. **Test:** `TestTheEndOfAHaltCostsAWatchNoHandshake`

**How it showed.** That test failed 10 runs of 89 on busy cores, with one connection too many.

**The cause.** A caller is woken when its round has been verified, which is just before the stream tells the machine. A watch that was quick enough found that the streams' next round was not its own, and asked for a range.

**The fix.** The watch allows for the streams' count to be one behind. It costs nothing, and the test is unchanged.

**Run.** The test passed 150 runs of 150 with the fix.

In another tester's one run, a watch came through the end of a halt with no gap and no new connection.
