# L2: Liars can push out an honest mirror that a client has found

**State:** open. **Found by:** a review. **Test:** `TestAnHonestMirrorThatWasFoundIsNeverLost`

**How it shows.** `TestAnHonestMirrorThatWasFoundIsKept` once allowed one long wait, and had been eased to four. In its old form it fails in about one
run of 20, by a race that no seed fixes.

**Cause.** The liars become prompt as soon as the client opens a stream from an honest mirror. If one of them gives the missing round first, it keeps
the place, and the honest stream is closed.

**What it takes.** The new design that G8 needs. No fix was tried.

**Run.** The new test has the old limit and all the old cases, and is expected to fail. Its honest mirrors are 20 ms away, so that the liars always
win the race. With 39 liars it then failed for ten seeds of ten. **In two of those, one wait lasted 23 minutes** of the fake clock. The eased test
stays beside it.
