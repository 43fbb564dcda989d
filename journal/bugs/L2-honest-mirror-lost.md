# L2: Liars could push out an honest mirror that a client had found

**State:** fixed. **Found by:** a review. **Test:** `TestAnHonestMirrorThatWasFoundIsNeverLost`

**How it showed.** The test once allowed one long wait, and had been eased to four. With its old limit and 39 liars it failed for ten seeds of ten,
and one wait lasted 23 minutes of the fake clock.

**Cause.** The liars became prompt as soon as the client opened a stream from an honest mirror. If one of them gave the missing round first, it kept
the place, and the honest stream was closed.

**The fix** and its cost are those of [G8](G8-two-streams.md). No stream that works is closed for another.

**Run.** The test passes with its old limit, and now also allows no wait of over 5 s. It has taken over the cases of the eased test, which is gone.

A second tester checked that the test has every case of the two that it replaces, and limits that are as strict.
