# T12: A clock that was set back made a long wait late

**State:** fixed. **Found by:** a tester. **Test:** `a wait for a distant round is on time though the clock is set back meanwhile`, `a wait learns that the clock is slow, though the client has read an old round before`

**How it showed.** The clock was set back by 60 s during a `wait`, and the round came 40 s late.

**The cause.** The client learned the error of its clock only once, and not at all if it had read any round before, however old.

**The fix.** A verified round proves that its due time has passed. The client now keeps that bound against `performance.now()` too, which nobody can set back. Each long wait reads the latest round once.

Both tests fail on 023d439. The tester's case passes over real sockets, and so does its control.

A second tester read the change for a clock that makes a wait late, and found none.
