# R7: On a slow link, the first round took 15 s or more

**State:** fixed. **Found by:** the promise check. **Test:** `TestTheFirstRoundOnASlowLinkTakesOnlyItsRoundTrips`, `TestWaitOnASlowLink`

**How it showed.** With round trips of 1 s and every mirror well, a client's first round took 17 to 19 s, where 11 s is allowed.

**Cause.** An attempt to open a stream got 3 s, and more only after every mirror had timed out. It needs five round trips: TCP, TLS, the lineage and
two seals. The stream's head then had 1 s, which is just one more.

**The fix.** Since [G8](G8-two-streams.md), a slow attempt need not be given up for another to be made. A first attempt gets 10 s, and later ones by what the last took.
A stream's limits for its head, for silence and for lacking a round grow with the time that it took to open.

**The cost.** A mirror that is slow to connect is given up some seconds later when it fails. The client's other streams cover that.

**Run.** The first test failed with 15.3 s, and passes. The second only logged its figures, and now judges them. Four real `watch` commands, behind a relay with round trips of 1 s,
had their first round after 6.3 s, and no later gap of over 2.1 s. Before the fix they took 5.3 s, and then had a gap of up to 5.7 s. That command begins with a read, so it does not show the 17 s.
The promise check's own step was not run, since it needs more cores.
