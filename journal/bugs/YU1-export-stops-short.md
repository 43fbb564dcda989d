# YU1: `export` succeeds without the newest rounds at a mirror that is behind

**State:** open. **Found by:** a tester. **Test:** `TestALaggingMirrorBehindABalancerDoesNotCutAnExportShort`, expected to fail

**How it shows.** Two mirrors stood behind the shipped `nginx.conf`, and one was cut off. `export` wrote rounds 1 to 120 of 240 and ended with 0, in 10 runs of 12. Without the cut, none of six did.
The range that it prints is true, and nothing is false or lost.

**Cause.** It asks each address once for the end of its store. That works at a mirror which is catching up, and so hides that the mirror knows itself to be behind.

**No fix was tried.** It could ask for `latest` in place of that, and fail where nobody gives one. But a dead chain's mirrors may never give one again, and their history most needs saving.
