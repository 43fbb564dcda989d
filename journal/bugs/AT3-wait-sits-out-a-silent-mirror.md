# AT3: One silent mirror made a TypeScript wait over 4 s late

**State:** fixed. **Found by:** a tester. **Test:** `a wait for an overdue round has it when it comes, though a server is silent`

**How it showed.** During a short halt, `wait` was called for the overdue round, with one mirror of three silent. It returned 4.2 s after the good mirrors had the round. On 023d439 it did the same.

**The cause.** A wait for a round that is due first reads it, and opened its streams only after the read had waited for every server.

**The fix.** If the read is still under way 250 ms after a denial, the streams listen beside it.

The test fails without the fix. In the tester's script, on real processes, the round now comes after 0.2 s.

A second tester played the scene again, and each wait ended within 13 ms of the good mirror having the round.
