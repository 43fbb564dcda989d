# R7: On a slow link, the first round takes 15 s or more

**State:** open. **Found by:** the promise check. **Test:** `TestTheFirstRoundOnASlowLinkTakesOnlyItsRoundTrips`

**How it shows.** With round trips of 1 s and every mirror well, a client's first round took 17 to 19 s, where 11 s is allowed.

**Cause.** An attempt to open a stream gets 3 s, and more only after every mirror has timed out. It needs five round trips: TCP, TLS, the lineage and
two seals.

**What it takes.** A longer limit would let each hostile mirror hold one of the few attempts for longer, which makes G8 worse. So this waits for the
new design that G8 needs. No fix was tried.

**Run.** The test is expected to fail. Its first round took 15.3 s.
