# US4: `/next` took a notice of 0 for a second

**State:** fixed. **Found by:** a tester. **Test:** `TestZeroMillisecondsAreNotTheDefault`

**How it showed.** `"notice_ms": 0` could name a later round than `"notice_ms": 1`.

**Cause.** The relay could not tell a zero from a field that was left out.

**Fix.** The field is a pointer. Its twin was `/match/commit`, which took `"delivery_ms": 0` for 3 s, and now refuses it as the library does.
