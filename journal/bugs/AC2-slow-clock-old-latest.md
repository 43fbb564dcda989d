# AC2: After a pause, a Go client with a slow clock gave an old round as the latest

**State:** fixed. **Found by:** a tester. **Test:** `TestAClockThatARoundHasProvedSlowMakesNoStreamedRoundTheLatest`

**How it showed.** A waiting client's clock was 29 s slow, and its process was stopped for 30 s. `Latest` then gave round 7, while its honest mirror had round 22 (P38).

**The cause.** By the fix of [R12](R12-crowd-collapses.md), `Latest` gives the streams' newest round if that is current by the clock. The pause had made up for the clock's error.
Before that fix it asked a server, so a wrong clock did no harm while the server was honest.

**The fix.** Once a stream has given a round over a period early by the clock, `Latest` always asks a server.

**The cost.** Such a client makes a request for each call, even after its clock has been set right.

**What it leaves.** A clock that is under two periods slow may not show it, and nor does one that stands still or is set back during the very pause or outage.
`Latest` may then give the streams' newest round until they move on, or it is stale by that clock. Its documentation says so.

**Run.** The test fails without the fix. On real processes, two clients of three showed the bug, and none with a right clock or the older code. With the fix, all three gave round 22.

For another tester, with clocks up to 29 s slow and pauses of 8 to 30 s, `Latest` gave the mirror's newest round each time.
