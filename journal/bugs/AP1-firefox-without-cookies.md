# AP1: The page did nothing in a Firefox that blocks all cookies

**State:** fixed. **Found by:** a tester. **Test:** `is given in a Firefox that blocks all cookies`

**How it showed.** With all cookies blocked, the page stayed blank of rounds and verdicts. The page of 023d439 worked there, and so did this one with Firefox's default setting.

**The cause.** The fix of T3 opens a `BroadcastChannel` as the page starts. Firefox forbids that wherever it forbids storage, and the error ended the script.

**The fix.** The page goes on without the channel. Tabs that have no storage share no draws.

**The cost.** In such a browser, a tab that has a draw's whole link open is not told when that draw is forgotten.

**What was run.** The test fails without the fix, and passes with it.
