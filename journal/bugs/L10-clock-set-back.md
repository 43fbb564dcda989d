# L10: A caller's clock that was set back made a comparison of lineages last longer

**State:** fixed. **Found by:** a review. **Test:** `TestAClockThatIsSetBackMakesNoComparisonLastLonger`

**How it showed.** A Go client compared lineages, and its `WithClock` was then set back by an hour. An hour later it gave a round that retired keys had forged, and did not ask its honest server.

**The cause.** A comparison's age was taken from that clock alone. Only a plain `time.Now` has a steady reading beside the wall clock's, and adding an offset moves both.

**The fix.** The client notes the time by the machine's clocks as well, and the greatest age counts. The TypeScript client already did so. It costs nothing.

**What was run.** The test failed without the fix ("the forgery was not caught"), and passes with it.
