# NO3: An audit waited for a paused first mirror at every request

**State:** fixed. **Found by:** a tester. **Test:** `TestAnAuditWaitsForAPausedServerOnlyOnce`

**How it showed.** With the first of three mirrors paused, an audit of 240 rounds took over 100 s.

**Cause.** Each request began with the first server again, and gave it 5 s.

**Fix.** It begins with the one that last answered, as an export's tiles already did.

**Cost.** None.
