# C3: One lying upstream put the renewal after a theft off by a term

**State:** fixed. **Found by:** a tester. **Test:** `TestAServersWordDoesNotSetTheTermOfARenewal`

**How it showed.** An honest mirror passed on a status whose height was a term too high. `renew`, `sign` and `submit` all succeeded, for a renewal that was valid 90 days later.

**Cause.** The commands took the next height from the status, which cannot be verified.

**Fix.** They work it out from the genesis and this machine's clock, for renewals and motions alike. A mirror that hides the end of the lineage can still have a new machine sign for a version
that the seat has already. Its status now shows that renewal as `held back` ([O3](O3-renewal-dropped-silently.md)).

**Cost.** The machine's clock must be right, as it must for a member. In a halt that spans the end of a term, a renewal names the new term, and waits until the backlog is cleared.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `false-height` passed once, as did the control.
A second tester read the change, and found no way to break it.
