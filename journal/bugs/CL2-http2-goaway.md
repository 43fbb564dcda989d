# CL2: Behind an HTTP/2 proxy, reads failed for up to 24 s

**State:** fixed. **Found by:** two testers. **Test:** `TestReadsLeaveAConnectionThatIsGoingAway`

**How it showed.** nginx sends GOAWAY after 1,000 requests, and every later read failed. It was also reported as PU15.

**Cause.** A stream kept that connection open, so it looked sound and got every read.

**Fix.** A connection that takes no more requests is neither free nor counted, so another is dialled. Behind nginx, none of 6,526 reads then failed.

**Cost.** None.
