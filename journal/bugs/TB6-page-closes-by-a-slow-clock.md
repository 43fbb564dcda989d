# TB6: The page chose a closing time by the browser's clock alone

**State:** fixed. **Found by:** a review. **Test:** `web/test/clock.test.js`

**How it showed.** A tester read it in the code, and a test confirmed it. With a slow clock, the page made a draw that had closed before any entrant could have its ID. A clock that is over four hours slow would make it void.

**Cause.** The command goes by the newest round if that is later than its clock. The page had no such check.

**Fix.** The page asks for the latest round before it makes a plan, and uses the later of the two times for the soonest closing time, for a delay, and to refuse a time that is too long ago.
That costs a request, and no plan is made while the mirror fails it. A slow clock still makes the page try only once a minute to register, and word its wait wrongly.

**Run.** The test fails without the fix, and passes with it.

A second tester read what a stale, lying or failing mirror can do to that time, and found no way to make it earlier than the clock's, or later than a proved round's.
