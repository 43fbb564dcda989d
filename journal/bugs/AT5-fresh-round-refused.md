# AT5: TypeScript failed to read a round that it had just been given

**State:** fixed. **Found by:** a tester. **Test:** `a round that has just come is read from the one server that does not deny it`

**How it showed.** Two mirrors of three streamed honestly, but denied every read. A `get` straight after `wait` failed as `unavailable` 7 times in 18, and the good mirror was never asked.

**The cause.** For 250 ms after a round is due, two denials were believed, even if the client had seen the round.

**The fix.** No denial of a round that the client has seen is plausible. The documents now also state the 250 ms, which they had left out.

The test fails without the fix. The tester's script passes on real processes.
