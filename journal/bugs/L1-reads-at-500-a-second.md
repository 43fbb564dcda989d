# L1: A test of reads had lost its case of 500 a second

**State:** fixed. **Found by:** a review. **Test:** `TestOneMirrorThatStreamsWellButAnswersBadlyFailsNoRead`

**How it showed.** The case had been dropped, and failed when it was put back: with one silent mirror and the others 300 ms away, reads failed.

**Cause.** The budget for retries ran out, so reads stayed with the silent mirror.

**Fix.** Those for G2 and G6. The case is back.

**Cost.** The test takes about 30 s, for the signatures of 30,000 reads, so `-short` leaves that rate out.

**Run.** The case fails on 023d439, and passes now.

A tester checked that the case is back with the same limits as the other rates, and saw it pass.
